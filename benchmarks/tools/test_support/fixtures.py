"""A small contended catalog, random traces over it, and a builder of history records."""

import random
from typing import Any

from registration import rules
from registration.catalog import Catalog, Course, Department, Section, Student
from registration.files import TraceRow
from registration.reference_executor import Record

OPERATION_WEIGHTS = {
    "enroll": 25,
    "drop": 20,
    "swap": 25,
    "join_department": 3,
    "leave_department": 3,
    "set_capacity": 3,
    "get_schedule": 8,
    "get_seats": 6,
    "get_roster": 4,
    "audit_department": 3,
}


def create_catalog() -> Catalog:
    """Students s0 to s5 are in d0 and d1, and s6 is in d0 only. s5 is enrolled in x5 and may take 4 credits."""
    d0, d1 = Department("d0", "Zero", 4), Department("d1", 'One, "quoted"', 5)
    c0, c1 = Course("c0", d0, "A", 3, 3), Course("c1", d0, "B", 3, 4)
    c2, c3 = Course("c2", d1, "C", 3, 4), Course("c3", d1, "D", 2, 3)
    sections = [
        Section("x0", c0, 1, "MW", "09:00", "10:00"),
        Section("x1", c0, 3, "MW", "09:30", "10:30"),
        Section("x2", c1, 3, "W", "10:00", "11:00"),
        Section("x3", c2, 2, "TR", "09:00", "10:00"),
        Section("x4", c2, 3, "M", "09:59", "11:00"),
        Section("x5", c3, 3, "", "", ""),
    ]
    students = [Student(f"s{index}", 9, (d0, d1)) for index in range(5)]
    students += [Student("s5", 4, (d0, d1), (sections[5],)), Student("s6", 9, (d0,))]
    return Catalog([d0, d1], [c0, c1, c2, c3], sections, students)


def generate_random_trace(catalog: Catalog, seed: int, row_count: int, interval_us: int) -> list[TraceRow]:
    rng = random.Random(seed)
    values = {name: list(getattr(catalog, name)) for name in ("students", "sections", "departments")}
    values["integer"] = [str(capacity) for capacity in range(5)]
    trace = []
    operations = rng.choices(list(OPERATION_WEIGHTS), list(OPERATION_WEIGHTS.values()), k=row_count)
    for index, operation in enumerate(operations):
        arguments = [rng.choice(values[parameter]) for parameter in rules.PARAMETERS[operation]]
        if rng.random() < 0.005:
            arguments[0] = "absent"
        trace.append((index * interval_us, operation, arguments))
    return trace


def create_record(request: str, sent_us: int, completed_us: int, outcome: str, **fields: Any) -> Record:
    """request is the operation and its arguments, separated by spaces."""
    operation, *arguments = request.split()
    return {
        "operation": operation,
        "args": arguments,
        "scheduled_us": sent_us,
        "sent_us": sent_us,
        "completed_us": completed_us,
        "outcome": outcome,
        **fields,
    }


def create_commit(request: str, sent_us: int, completed_us: int, **result: Any) -> Record:
    return create_record(request, sent_us, completed_us, "committed", result=result)


def create_rejection(request: str, sent_us: int, completed_us: int, reason: str) -> Record:
    return create_record(request, sent_us, completed_us, "rejected", reason=reason)
