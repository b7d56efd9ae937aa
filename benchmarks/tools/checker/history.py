"""Parsing of a history, and the checks that need only one record at a time."""

import json
import sys
from dataclasses import dataclass
from typing import Any

from registration import rules
from registration.catalog import Catalog

from .violations import Violations

DEADLINE_US = 10_000_000
# Larger in magnitude than every timestamp; twice its value fits in a signed 64-bit integer.
INFINITY_US = 2**60
FINAL_OUTCOMES = ("committed", "rejected", "refused")
RESULT_TYPES: dict[str, dict[str, type]] = {
    **{operation: {"version": int} for operation in rules.STUDENT_WRITES},
    "set_capacity": {},
    "get_schedule": {"version": int, "sections": list, "departments": list},
    "get_seats": {"enrolled": int, "capacity": int},
    "get_roster": {"students": list},
    "audit_department": {"quota_used": int, "course_total": int, "section_total": int},
}

# An Event with ids in place of catalog entities, which can be sent to another process:
# (index, operation, argument values, sent_us, completed_us, end_us, outcome, reason, result).
EventRow = tuple[int, str, list[Any], int, int, int, str, str | None, Any]


@dataclass(slots=True, eq=False)
class Event:
    index: int
    operation: str
    arguments: rules.Arguments  # The recorded values if is_found is false.
    is_found: bool
    sent_us: int
    completed_us: int
    end_us: int  # Upper bound of the serialization point: completed_us, or INFINITY_US for an unknown outcome.
    outcome: str  # After resolution: "unknown" only if the record has no resolution.
    reason: str | None
    result: Any  # The version for a committed student write, otherwise the recorded object.

    def list_argument_ids(self) -> list[str]:
        return [str(getattr(argument, "id", argument)) for argument in self.arguments]

    def to_row(self) -> EventRow:
        return (
            self.index,
            self.operation,
            self.list_argument_ids(),
            self.sent_us,
            self.completed_us,
            self.end_us,
            self.outcome,
            self.reason,
            self.result,
        )

    def __str__(self) -> str:
        return (
            f"index {self.index} {self.operation}({', '.join(self.list_argument_ids())}) "
            f"[{self.sent_us}, {self.completed_us}] {self.outcome} {self.reason or str(self.result)[:160]}"
        )


def parse_result(operation: str, result: Any) -> Any:
    for name, expected_type in RESULT_TYPES[operation].items():
        value = result[name]
        if type(value) is not expected_type or (expected_type is list and not set(map(type, result[name])) <= {str}):
            raise ValueError(f"result.{name} has an invalid type: {value!r}")
    return result["version"] if operation in rules.STUDENT_WRITES else result


def parse_record(line: str) -> tuple[EventRow, int]:
    """Return the record and its scheduled_us."""
    record = json.loads(line)
    index, operation, outcome = record["index"], sys.intern(record["operation"]), record["outcome"]
    scheduled_us, sent_us, completed_us = record["scheduled_us"], record["sent_us"], record["completed_us"]
    if not type(index) is type(scheduled_us) is type(sent_us) is type(completed_us) is int:
        raise ValueError("index, scheduled_us, sent_us and completed_us must be integers")
    if not -INFINITY_US < index < INFINITY_US:
        raise ValueError(f"invalid index {index}")
    if not -INFINITY_US < sent_us <= completed_us < INFINITY_US:
        raise ValueError(f"invalid interval: sent_us {sent_us}, completed_us {completed_us}")
    end_us = completed_us
    if outcome == "unknown":
        end_us = INFINITY_US
        if record.get("resolved") in FINAL_OUTCOMES:
            outcome = record["resolved"]
    elif outcome not in FINAL_OUTCOMES:
        raise ValueError(f"invalid outcome {outcome!r}")
    result = parse_result(operation, record["result"]) if outcome == "committed" else None
    reason = sys.intern(record["reason"]) if outcome == "rejected" or record["outcome"] == "refused" else None
    row = (index, operation, record["args"], sent_us, completed_us, end_us, sys.intern(outcome), reason, result)
    return row, scheduled_us


def create_event(catalog: Catalog, row: EventRow) -> Event:
    index, operation, values, sent_us, completed_us, end_us, outcome, reason, result = row
    arguments = rules.resolve_arguments(catalog, operation, values)
    is_found = arguments is not None
    return Event(
        index, operation, arguments or tuple(values), is_found, sent_us, completed_us, end_us, outcome, reason, result
    )


def check_record(event: Event, violations: Violations) -> None:
    if event.completed_us - event.sent_us > DEADLINE_US:
        violations.add_violation("deadline_exceeded", f"{event}: answered more than {DEADLINE_US} us after sent_us")
    if event.outcome == "unknown":
        violations.add_violation("unresolved_outcome", str(event))
    elif event.outcome != "refused" and event.is_found == (event.reason == "NOT_FOUND"):
        violations.add_violation("incorrect_not_found", f"{event}: all ids exist: {event.is_found}")
