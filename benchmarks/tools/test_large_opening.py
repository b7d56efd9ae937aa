"""Tests of the `large-opening` workload, at a small scale."""

import tempfile
import unittest
from pathlib import Path

from workload.large_opening import create_large_opening_traffic
from workload.trace_writer import write_workload


class LargeOpeningTest(unittest.TestCase):
    def test_rate_steps_up_and_sections_fill(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        traffic = create_large_opening_traffic(1, 0.02, 0.3)
        traffic.warmup_rate_share = 0.1
        statistics = write_workload(traffic, 1_000, -5, 3, directory)
        self.assertAlmostEqual(statistics["warmup_row_count"], 500, delta=70)
        self.assertAlmostEqual(statistics["row_count"], 3_000, delta=200)
        self.assertGreater(statistics["rejection_counts"]["SECTION_FULL"], 30)
