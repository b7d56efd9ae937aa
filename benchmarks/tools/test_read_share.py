"""Tests of the reads that --read-share adds to a trace."""

import tempfile
import unittest
from collections import Counter
from pathlib import Path

from registration.files import read_trace
from workload.opening import create_opening_traffic
from workload.trace_writer import write_workload


class ReadShareTest(unittest.TestCase):
    def test_half_of_the_reads_are_of_schedules_and_half_of_seats(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        traffic = create_opening_traffic(1, 0.01, 0.3)
        traffic.read_share = 0.8
        write_workload(traffic, 10_000, 0, 1, directory)
        counts = Counter(operation for _, operation, _ in read_trace(directory / "trace.csv"))
        self.assertAlmostEqual(counts["get_schedule"] / counts.total(), 0.4, delta=0.02)
        self.assertAlmostEqual(counts["get_seats"] / counts.total(), 0.4, delta=0.02)
        self.assertAlmostEqual(counts["enroll"] / counts.total(), 0.11, delta=0.02)
