"""Tests of the hard workloads."""

import tempfile
import unittest
from pathlib import Path
from typing import Any

from hard_workloads.writer import HARD_WORKLOADS, write_hard_workload
from workload.options import create_parser


def generate_trace(name: str, seed: int = 1) -> tuple[dict[str, Any], list[str]]:
    """Return the statistics and the rows of 6 s of the workload at 1,000 requests/s."""
    with tempfile.TemporaryDirectory() as directory:
        arguments = [name, directory, f"--seed={seed}", "--scale=0.005", "--rate=1000", "--seconds=6"]
        statistics = write_hard_workload(create_parser(None, [name]).parse_args(arguments))
        return statistics, Path(directory, "trace.csv").read_text(encoding="utf-8").splitlines()[1:]


class HardWorkloadsTest(unittest.TestCase):
    def test_trace_is_sorted_and_has_the_mean_rate(self) -> None:
        for name in HARD_WORKLOADS:
            with self.subTest(name):
                statistics, rows = generate_trace(name)
                times_us = [int(row.split(",")[0]) for row in rows]
                self.assertEqual(times_us, sorted(times_us))
                self.assertEqual(statistics["row_count"], sum(time_us >= 0 for time_us in times_us))
                self.assertAlmostEqual(statistics["row_count"], 6_000, delta=400)

    def test_seed_determines_the_trace(self) -> None:
        for name in HARD_WORKLOADS:
            with self.subTest(name):
                self.assertEqual(generate_trace(name), generate_trace(name))
                self.assertNotEqual(generate_trace(name), generate_trace(name, seed=2))
