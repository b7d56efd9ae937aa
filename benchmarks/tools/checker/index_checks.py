"""Checks that a history has each index once, and exactly the rows of its trace."""

from array import array
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from registration.files import read_trace

from .violations import Violations


def hash_request(scheduled_us: int, operation: str, values: Iterable[Any]) -> int:
    """Return a 64-bit hash, whose random key is shared only by forked processes."""
    return hash((str(scheduled_us), operation, *map(str, values)))


def hash_trace(path: Path) -> Sequence[int]:
    return array("q", (hash_request(*row) for row in read_trace(path)))


def check_indexes(indexes: Sequence[int], violations: Violations) -> None:
    if not indexes:
        violations.add_violation("missing_record", "the history has no records")
    expected_index = 0
    for index in sorted(indexes):
        if index > expected_index:
            violations.add_violation("missing_record", f"no record for indexes {expected_index} to {index - 1}")
        elif index < expected_index:
            violations.add_violation("duplicate_record", f"index {index} is repeated or negative")
        expected_index = index + 1


def check_trace(
    indexes: Sequence[int], request_hashes: Sequence[int], trace_hashes: Sequence[int], violations: Violations
) -> None:
    """indexes and request_hashes have one element for each record."""
    row_count = len(trace_hashes)
    is_recorded = bytearray(row_count)
    for index, request_hash in zip(indexes, request_hashes):
        if not 0 <= index < row_count:
            violations.add_violation("trace_mismatch", f"index {index}: the trace has no such row")
            continue
        is_recorded[index] = True
        if request_hash != trace_hashes[index]:
            violations.add_violation(
                "trace_mismatch", f"index {index}: scheduled_us, operation or args differ from the trace's row"
            )
    for index, has_record in enumerate(is_recorded):
        if not has_record:
            violations.add_violation("trace_mismatch", f"no record for trace row {index}")
