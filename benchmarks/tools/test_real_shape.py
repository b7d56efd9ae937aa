"""Tests of the real-shape workload."""

import unittest
from collections import Counter

from workload.real_shape import create_real_shape_traffic


class RealShapeTest(unittest.TestCase):
    def test_scaled_catalog_has_long_ids_and_uneven_departments(self) -> None:
        traffic = create_real_shape_traffic(seed=1, scale=0.04)
        catalog = traffic.sampler.catalog
        tables = [list(catalog.departments), list(catalog.courses), list(catalog.sections), list(catalog.students)]
        self.assertEqual([len(ids) for ids in tables], [43, 2 * 1_054, 2 * 3_010, 16_000])
        lengths = {len(entity_id) for ids in tables for entity_id in ids}
        self.assertEqual((min(lengths), max(lengths)), (30, 36))

        request_counts: Counter[str] = Counter()
        commit_count = 0
        for _, (operation, arguments) in traffic.generate_requests(rate=10_000, start_seconds=0, end_seconds=1):
            commit_count += traffic.sampler.execute_request(operation, arguments) is None
            request_counts[arguments[-1].course.department.id] += 1
        largest_share = request_counts.most_common(1)[0][1] / request_counts.total()
        self.assertTrue(0.09 < largest_share < 0.13, largest_share)
        self.assertGreater(commit_count / request_counts.total(), 0.95)
