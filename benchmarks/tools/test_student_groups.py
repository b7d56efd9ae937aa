"""Tests of a trace that several groups of students contribute to."""

import tempfile
import unittest
from pathlib import Path
from unittest.mock import patch

from registration.files import read_catalog, read_trace
from registration.reference_executor import ReferenceExecutor
from workload.opening import create_opening_traffic
from workload.trace_writer import write_workload


class StudentGroupsTest(unittest.TestCase):
    def test_merged_trace_is_deterministic_and_commits_as_expected(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        with patch("workload.trace_writer.MIN_GROUP_SIZE", 1000):
            for name in ("first", "second"):
                statistics = write_workload(create_opening_traffic(1, 0.01, 0.3), 10_000, -1, 4, directory / name)
        trace = list(read_trace(directory / "first" / "trace.csv"))
        self.assertTrue(trace == list(read_trace(directory / "second" / "trace.csv")))
        times_us = [time_us for time_us, _, _ in trace]
        self.assertTrue(times_us == sorted(times_us))
        self.assertAlmostEqual(len(trace), 50_000, delta=1_000)
        self.assertEqual(len(trace), statistics["row_count"] + statistics["warmup_row_count"])
        self.assertGreater(len({values[0] for _, _, values in trace}), 3_900)

        executor = ReferenceExecutor(read_catalog(directory / "first" / "catalog"))
        outcomes = [executor.execute_request(operation, values)["outcome"] for _, operation, values in trace]
        commit_share = outcomes[statistics["warmup_row_count"] :].count("committed") / statistics["row_count"]
        self.assertGreater(commit_share, 0.97)
        self.assertAlmostEqual(commit_share, statistics["expected_commit_share"], delta=0.005)
