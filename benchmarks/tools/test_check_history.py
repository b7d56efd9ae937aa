#!/usr/bin/env python3
"""Tests of the rules, and of the checker's soundness and fault detection."""

import gzip
import json
import random
import subprocess
import sys
import unittest
from pathlib import Path
from typing import Any
from unittest.mock import patch

from checker.bounds import RangeExtremum
from checker.pipeline import run_checks
from registration.files import read_catalog, read_trace
from registration.reference_executor import Record, ReferenceExecutor, Timing, write_history
from test_support.fixtures import create_catalog, create_commit, create_record, create_rejection, generate_random_trace
from test_support.history_test_case import HistoryTestCase

TOOLS_DIRECTORY = Path(__file__).resolve().parent
ENROLL_X0 = create_commit("enroll s0 x0", 0, 10, version=1)
LONG_ENROLL_X0 = create_commit("enroll s0 x0", 0, 100, version=1)


def run_tool(name: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, str(TOOLS_DIRECTORY / name), *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


def create_schedule_read(sent_us: int, completed_us: int, version: int, sections: list[str]) -> Record:
    return create_commit(
        "get_schedule s0", sent_us, completed_us, version=version, sections=sections, departments=["d0", "d1"]
    )


class RulesTest(unittest.TestCase):
    def test_outcomes_match_the_contract(self) -> None:
        steps: list[tuple[str, Any]] = [
            ("enroll s6 absent", "NOT_FOUND"),
            ("enroll s6 x3", "NOT_A_MEMBER"),
            ("enroll s0 x0", {"version": 1}),
            ("enroll s0 x1", "ALREADY_ENROLLED"),
            ("enroll s0 x4", "TIME_CONFLICT"),
            ("enroll s0 x2", {"version": 2}),
            ("enroll s5 x0", "CREDIT_LIMIT"),
            ("enroll s1 x0", "SECTION_FULL"),
            ("enroll s1 x1", {"version": 1}),
            ("enroll s2 x1", {"version": 1}),
            ("enroll s3 x0", "SECTION_FULL"),
            ("enroll s3 x1", "COURSE_FULL"),
            ("enroll s3 x2", "QUOTA_EXHAUSTED"),
            ("swap s0 x0 x0", {"version": 3}),
            ("swap s0 x0 x1", "TIME_CONFLICT"),
            ("swap s1 x1 x2", {"version": 2}),
            ("swap s5 x5 x2", "QUOTA_EXHAUSTED"),
            ("swap s5 x5 x3", {"version": 1}),
            ("swap s6 x0 x3", "NOT_ENROLLED"),
            ("drop s3 x0", "NOT_ENROLLED"),
            ("set_capacity x2 1", "BELOW_ENROLLMENT"),
            ("set_capacity x2 2", {}),
            ("get_seats x2", {"enrolled": 2, "capacity": 2}),
            ("get_roster x2", {"students": ["s0", "s1"]}),
            ("join_department s6 d0", "ALREADY_A_MEMBER"),
            ("leave_department s6 d1", "NOT_A_MEMBER"),
            ("leave_department s6 d0", "LAST_DEPARTMENT"),
            ("leave_department s0 d1", {"version": 4}),
            ("leave_department s0 d0", "STILL_ENROLLED"),
            ("get_schedule s0", {"version": 4, "sections": ["x0", "x2"], "departments": ["d0"]}),
            ("audit_department d0", {"quota_used": 4, "course_total": 4, "section_total": 4}),
        ]
        executor = ReferenceExecutor(create_catalog())
        for request, expected in steps:
            operation, *values = request.split()
            response = executor.execute_request(operation, values)
            self.assertEqual(response.get("reason", response.get("result")), expected, request)


class SoundnessTest(HistoryTestCase):
    def test_contended_executions_pass(self) -> None:
        reasons = set()
        for seed in range(60):
            with self.subTest(seed=seed):
                # Small intervals and delays produce many equal timestamps.
                trace = generate_random_trace(self.catalog, seed, 2500, (1, 100)[seed % 2])
                timing = Timing((0.5, 3, 40, 400, 4000)[seed % 5], 0.02, (0, 0.001, 0.03)[seed % 3])
                executor = ReferenceExecutor(self.catalog)
                records = list(executor.run_trace(trace, seed, timing))
                random.Random(seed).shuffle(records)
                write_history(self.paths[1], records)
                executor.write_export(self.paths[2])
                self.assert_no_violation()
                reasons |= {record["reason"] for record in records if record["outcome"] == "rejected"}
        self.assertEqual(len(reasons), 13)

    def test_opening_is_deterministic_and_passes(self) -> None:
        for seed in range(3):
            options = ("--seed", seed, "--scale", 0.005, "--rate", 1000, "--seconds", 10)
            statistics = json.loads(run_tool("generate_workload.py", "opening", self.directory, *options).stdout)
            self.assertGreater(statistics["expected_commit_share"], 0.8)
            run_tool("generate_workload.py", "opening", self.directory / "copy", *options)
            trace_path = self.directory / "trace.csv"
            self.assertEqual(trace_path.read_bytes(), (self.directory / "copy" / "trace.csv").read_bytes())
            executor = ReferenceExecutor(read_catalog(self.paths[0]))
            write_history(self.paths[1], executor.run_trace(read_trace(trace_path), seed, Timing(20_000, 0.01, 0.01)))
            executor.write_export(self.paths[2])
            self.assertEqual(run_checks(*self.paths, trace_path)[1].examples, {})

    def test_blocks_and_workers_do_not_change_the_verdict(self) -> None:
        executor = ReferenceExecutor(self.catalog)
        records = list(executor.run_trace(generate_random_trace(self.catalog, 1, 2500, 100), 1, Timing(40)))
        executor.write_export(self.paths[2])
        write_history(self.paths[1], records[:1000] + records[1100:])
        expected_count, expected = run_checks(*self.paths)
        self.assertIn("version_gap", expected.counts)
        with patch("checker.block_stage.BLOCK_CHARACTER_COUNT", 9999), patch("checker.pipeline.MAX_WORKER_COUNT", 3):
            with patch("checker.pipeline.HISTORY_BYTES_PER_WORKER", 1):
                record_count, violations = run_checks(*self.paths)
        self.assertEqual((record_count, violations.examples), (expected_count, expected.examples))
        self.assertEqual(violations.counts, expected.counts)

    def test_unknown_request_may_commit_after_completed_us(self) -> None:
        self.write_run(
            [
                create_record("enroll s0 x0", 0, 10, "unknown", resolved="committed", result={"version": 1}),
                create_schedule_read(20, 30, 0, []),
            ]
        )
        self.assert_no_violation()

    def test_concurrent_set_capacity_has_either_order(self) -> None:
        records = [create_commit("set_capacity x0 5", 0, 10), create_commit("set_capacity x0 6", 5, 15)]
        for last_request in ("set_capacity x0 5", "set_capacity x0 6"):
            self.write_run(records, [last_request])
            self.assert_no_violation()

    def test_range_extremum_matches_builtin(self) -> None:
        rng = random.Random(1)
        values = [rng.randrange(10**6) for _ in range(30_000)]
        extremum = RangeExtremum(values, max)
        for _ in range(500):
            start, end = sorted(rng.sample(range(len(values) + 1), 2))
            self.assertEqual(extremum.query_range(start, end), max(values[start:end]))


class StudentFaultTest(HistoryTestCase):
    def test_acknowledged_write_lost_before_export(self) -> None:
        self.write_run([ENROLL_X0], [])
        self.assert_violation("export_students_mismatch")

    def test_acknowledged_write_lost_before_next_write(self) -> None:
        self.assert_history_violates("duplicate_version", ENROLL_X0, create_commit("enroll s0 x3", 20, 30, version=1))

    def test_double_apply(self) -> None:
        self.assert_history_violates("version_gap", ENROLL_X0, create_commit("enroll s0 x3", 20, 30, version=3))

    def test_stale_read(self) -> None:
        self.assert_history_violates("stale_read", ENROLL_X0, create_schedule_read(11, 30, 0, []))

    def test_read_older_than_preceding_read(self) -> None:
        self.assert_history_violates(
            "stale_read", LONG_ENROLL_X0, create_schedule_read(10, 20, 1, ["x0"]), create_schedule_read(30, 40, 0, [])
        )

    def test_read_older_than_preceding_rejection(self) -> None:
        self.assert_history_violates(
            "stale_read",
            LONG_ENROLL_X0,
            create_schedule_read(30, 40, 0, []),
            create_rejection("enroll s0 x0", 10, 20, "ALREADY_ENROLLED"),
        )

    def test_read_of_uncommitted_write(self) -> None:
        self.assert_history_violates("uncommitted_read", create_schedule_read(0, 10, 1, ["x0"]))

    def test_read_of_half_applied_swap(self) -> None:
        self.assert_history_violates(
            "incorrect_schedule",
            ENROLL_X0,
            create_commit("swap s0 x0 x3", 20, 50, version=2),
            create_schedule_read(30, 40, 1, []),
        )

    def test_versions_contradict_real_time(self) -> None:
        self.assert_history_violates(
            "real_time_order",
            create_commit("enroll s0 x3", 0, 10, version=2),
            create_commit("enroll s0 x0", 20, 30, version=1),
        )

    def test_commit_with_time_conflict(self) -> None:
        self.assert_history_violates("illegal_commit", ENROLL_X0, create_commit("enroll s0 x4", 0, 10, version=2))

    def test_rejection_on_stale_state(self) -> None:
        self.assert_history_violates(
            "unjustified_rejection", ENROLL_X0, create_rejection("drop s0 x0", 20, 30, "NOT_ENROLLED")
        )

    def test_student_reason_has_precedence(self) -> None:
        self.assert_history_violates(
            "unjustified_rejection", ENROLL_X0, create_rejection("enroll s0 x0", 20, 30, "SECTION_FULL")
        )

    def test_refused_but_applied(self) -> None:
        self.write_run([create_record("enroll s0 x0", 0, 10, "refused", reason="OVERLOADED")], ["enroll s0 x0"])
        self.assert_violation("export_students_mismatch")

    def test_refused_attempt_applied_before_its_recorded_retry(self) -> None:
        self.write_run([create_rejection("enroll s0 x0", 0, 10, "ALREADY_ENROLLED")], ["enroll s0 x0"])
        self.assert_violation("unjustified_rejection")
        self.assert_violation("export_students_mismatch")


class CounterFaultTest(HistoryTestCase):
    def test_section_overbooked_temporarily(self) -> None:
        self.assert_history_violates(
            "limit_exceeded",
            ENROLL_X0,
            create_commit("enroll s1 x0", 0, 10, version=1),
            create_commit("drop s1 x0", 11, 30, version=2),
        )

    def test_course_overbooked(self) -> None:
        self.assert_history_violates(
            "limit_exceeded",
            ENROLL_X0,
            *[create_commit(f"enroll s{index} x1", 0, 10, version=1) for index in (1, 2, 3)],
        )

    def test_quota_exceeded(self) -> None:
        self.assert_history_violates(
            "limit_exceeded",
            *[create_commit(f"enroll s{index} x{1 + index % 2}", 0, 10, version=1) for index in range(5)],
        )

    def test_enroll_concurrent_with_capacity_reduction(self) -> None:
        self.assert_history_violates("limit_exceeded", ENROLL_X0, create_commit("set_capacity x0 0", 0, 20))

    def test_false_capacity_rejections(self) -> None:
        for reason in ("SECTION_FULL", "COURSE_FULL", "QUOTA_EXHAUSTED"):
            self.assert_history_violates(
                "unjustified_capacity_rejection",
                ENROLL_X0,
                create_commit("drop s0 x0", 20, 30, version=2),
                create_rejection("enroll s1 x0", 31, 50, reason),
            )

    def test_section_full_caused_by_refused_request(self) -> None:
        self.assert_history_violates(
            "unjustified_capacity_rejection",
            create_record("enroll s0 x0", 0, 50, "refused", reason="DEADLINE"),
            create_rejection("enroll s1 x0", 10, 20, "SECTION_FULL"),
        )

    def test_course_full_for_swap_within_course(self) -> None:
        self.assert_history_violates(
            "unjustified_capacity_rejection",
            ENROLL_X0,
            create_commit("enroll s1 x1", 0, 10, version=1),
            create_commit("enroll s2 x1", 0, 10, version=1),
            create_rejection("swap s0 x0 x1", 20, 30, "COURSE_FULL"),
        )

    def test_false_below_enrollment(self) -> None:
        self.assert_history_violates(
            "unjustified_rejection", ENROLL_X0, create_rejection("set_capacity x0 1", 20, 30, "BELOW_ENROLLMENT")
        )

    def test_torn_audit(self) -> None:
        self.assert_history_violates(
            "torn_audit",
            ENROLL_X0,
            create_commit("audit_department d0", 0, 10, quota_used=1, course_total=0, section_total=1),
        )

    def test_stale_audit(self) -> None:
        self.assert_history_violates(
            "count_out_of_bounds",
            ENROLL_X0,
            create_commit("audit_department d0", 20, 30, quota_used=0, course_total=0, section_total=0),
        )

    def test_seat_count_older_than_schedule_read(self) -> None:
        self.assert_history_violates(
            "count_out_of_bounds",
            LONG_ENROLL_X0,
            create_schedule_read(10, 20, 1, ["x0"]),
            create_commit("get_seats x0", 30, 40, enrolled=0, capacity=1),
        )

    def test_non_monotonic_seat_counts(self) -> None:
        self.assert_history_violates(
            "non_monotonic_read",
            LONG_ENROLL_X0,
            create_commit("get_seats x0", 10, 20, enrolled=1, capacity=1),
            create_commit("get_seats x0", 30, 40, enrolled=0, capacity=1),
        )

    def test_stale_capacity(self) -> None:
        self.assert_history_violates(
            "incorrect_capacity",
            create_commit("set_capacity x0 5", 0, 10),
            create_commit("get_seats x0", 20, 30, enrolled=0, capacity=1),
        )

    def test_roster_with_incorrect_student(self) -> None:
        self.assert_history_violates(
            "incorrect_roster", ENROLL_X0, create_commit("get_roster x0", 20, 30, students=["s1"])
        )

    def test_roster_of_no_single_time(self) -> None:
        self.assert_history_violates(
            "incorrect_roster",
            create_commit("enroll s0 x1", 10, 20, version=1),
            create_commit("enroll s1 x1", 30, 40, version=1),
            create_commit("get_roster x1", 0, 50, students=["s1"]),
        )


class RecordAndExportFaultTest(HistoryTestCase):
    def test_half_applied_swap_in_export(self) -> None:
        self.write_run([ENROLL_X0, create_commit("swap s0 x0 x3", 20, 30, version=2)])
        self.replace_export_text("sections.csv", "x0,1,0,", "x0,1,1,s0")
        self.assert_violation("export_sections_mismatch")

    def test_incorrect_export_rows(self) -> None:
        for name, old_text, new_text in (
            ("courses", "c0,1", "c0,2"),
            ("departments", "d0,1", "d0,0"),
            ("sections", "x0,1,1", "x0,2,1"),
            ("students", "s6,0,d0,\n", ""),
        ):
            self.write_run([ENROLL_X0])
            self.replace_export_text(f"{name}.csv", old_text, new_text)
            self.assert_violation(f"export_{name}_mismatch")

    def test_deadline_exceeded(self) -> None:
        self.assert_history_violates("deadline_exceeded", create_commit("enroll s0 x0", 0, 10_000_001, version=1))

    def test_unresolved_outcome(self) -> None:
        self.assert_history_violates("unresolved_outcome", create_record("enroll s0 x0", 0, 10, "unknown"))

    def test_false_not_found(self) -> None:
        self.assert_history_violates("incorrect_not_found", create_rejection("enroll s0 x0", 0, 10, "NOT_FOUND"))

    def test_missing_duplicate_and_malformed_records(self) -> None:
        self.assert_history_violates("missing_record", {**ENROLL_X0, "index": 1})
        self.assert_history_violates("duplicate_record", ENROLL_X0, {**ENROLL_X0, "index": 0})
        self.assert_history_violates("malformed_record", {**ENROLL_X0, "result": {}})

    def test_truncated_history(self) -> None:
        self.write_run([ENROLL_X0])
        trace_path = self.directory / "trace.csv"
        trace_path.write_text("0,enroll,s0,x0,\n5,get_seats,x0,,\n")
        self.assertEqual(run_checks(*self.paths, trace_path)[1].counts, {"trace_mismatch": 1})

    def test_record_that_differs_from_its_trace_row(self) -> None:
        self.write_run([ENROLL_X0])
        trace_path = self.directory / "trace.csv"
        for rows in ("1,enroll,s0,x0,\n", "0,drop,s0,x0,\n", "0,enroll,s1,x0,\n", "0,enroll,s0,x1,\n", ""):
            trace_path.write_text(rows)
            self.assertEqual(run_checks(*self.paths, trace_path)[1].counts, {"trace_mismatch": 1}, rows)


class CommandLineTest(HistoryTestCase):
    def test_gzipped_history_with_warmup(self) -> None:
        self.write_run([create_commit("enroll s1 x3", -9000, -10, version=1), ENROLL_X0])
        self.paths[1].write_bytes(gzip.compress(self.paths[1].read_bytes()))
        self.assertEqual(run_tool("check_history.py", *self.paths).stdout, "PASS violations=0 requests=2\n")

    def test_exit_status_and_summary_line(self) -> None:
        cases: list[tuple[list[str], tuple[int, str]]] = [(["enroll s0 x0"], (0, "PASS")), ([], (1, "FAIL"))]
        for applied_requests, expected in cases:
            self.write_run([ENROLL_X0], applied_requests)
            process = run_tool("check_history.py", *self.paths)
            self.assertEqual((process.returncode, process.stdout.splitlines()[-1][:4]), expected)
        self.assertEqual(run_tool("check_history.py", *self.paths[:2], self.directory / "absent").returncode, 2)


if __name__ == "__main__":
    unittest.main()
