"""Checks that each get_roster result is the section's roster at a single time."""

from typing import NamedTuple

from registration import rules
from registration.catalog import Section, Student

from .history import INFINITY_US, Event
from .student_checks import VersionChain
from .violations import Violations


class EnrollmentSpan(NamedTuple):
    """Bounds on the serialization points of the write that added a student and the write that removed it."""

    student_id: str
    earliest_add_us: int
    latest_add_us: int
    earliest_removal_us: int
    latest_removal_us: int


def add_enrollment_spans(student: Student, chain: VersionChain, spans: dict[Section, list[EnrollmentSpan]]) -> None:
    """Append the enrollments of student in the sections that are keys of spans."""
    add_intervals = {section: (-INFINITY_US, -INFINITY_US) for section in student.initial_sections}
    for version, write in enumerate(chain.writes, 1):
        source, target = rules.get_source_and_target(write.operation, write.arguments)
        if source is target:
            continue
        interval = (chain.earliest_us[version], chain.latest_us[version])
        if source in spans and source in add_intervals:
            spans[source].append(EnrollmentSpan(student.id, *add_intervals.pop(source), *interval))
        if target is not None:
            add_intervals[target] = interval
    for section, interval in add_intervals.items():
        if section in spans:
            spans[section].append(EnrollmentSpan(student.id, *interval, INFINITY_US + 1, INFINITY_US + 1))


def check_rosters(events: list[Event], spans: dict[str, list[EnrollmentSpan]], violations: Violations) -> None:
    """spans has all enrollments of the sections whose rosters events read, by section id."""
    for event in events:
        if event.operation == "get_roster" and event.outcome == "committed":
            problem = find_roster_problem(event, spans.get(event.arguments[0].id, []))
            if problem is not None:
                violations.add_violation("incorrect_roster", f"{event}: {problem}")


def find_roster_problem(event: Event, spans: list[EnrollmentSpan]) -> str | None:
    """Narrow the read's interval by the presence or absence of each student, and test it for emptiness."""
    listed_ids = set(event.result["students"])
    if sorted(listed_ids) != event.result["students"]:
        return "students is not sorted or has duplicates"
    start_us, end_us = event.sent_us, event.end_us
    possible_intervals: dict[str, tuple[int, int]] = {}
    for student_id, earliest_add, latest_add, earliest_removal, latest_removal in spans:
        if earliest_add > event.end_us or latest_removal < event.sent_us:
            continue
        if student_id in listed_ids:
            first_add, last_removal = possible_intervals.get(student_id, (earliest_add, latest_removal))
            possible_intervals[student_id] = (min(first_add, earliest_add), max(last_removal, latest_removal))
        elif latest_add < event.sent_us:
            if earliest_removal > event.end_us:
                return f"{student_id} is missing but enrolled during the whole interval"
            start_us = max(start_us, earliest_removal)
        elif earliest_removal > event.end_us:
            end_us = min(end_us, latest_add)
    if len(possible_intervals) < len(listed_ids):
        return f"{min(listed_ids - possible_intervals.keys())} is listed but not enrolled during the interval"
    for first_add, last_removal in possible_intervals.values():
        start_us, end_us = max(start_us, first_add), min(end_us, last_removal)
    return "no single time in the interval has this roster" if start_us > end_us else None
