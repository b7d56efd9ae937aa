"""The second stage: checks one partition's records and students, and groups their effects by department."""

import marshal
import pickle
from array import array
from dataclasses import dataclass, field
from operator import itemgetter

from registration import rules
from registration.catalog import Catalog, Department, Section, Student
from registration.export import build_student_row

from .counter_checks import NO_SECTION
from .history import Event, EventRow, check_record, create_event
from .roster_checks import EnrollmentSpan, add_enrollment_spans
from .student_checks import VersionChain, check_student
from .violations import Violations


@dataclass
class DepartmentPart:
    """What one partition contributes to the checks of one department."""

    changes: "array[int]" = field(default_factory=lambda: array("q"))  # See CounterChecker.add_changes.
    counter_events: list[EventRow] = field(default_factory=list)
    capacity_rejections: list[tuple[EventRow, int, int]] = field(default_factory=list)
    spans: dict[str, list[EnrollmentSpan]] = field(default_factory=dict)


@dataclass
class CheckedPartition:
    department_parts: dict[str, bytes] = field(default_factory=dict)  # A pickled DepartmentPart, by department id.
    student_rows: list[list[str]] = field(default_factory=list)
    refused_by_id: dict[str, str] = field(default_factory=dict)
    violations: Violations = field(default_factory=Violations)


def check_partition(
    catalog: Catalog, student_ids: list[str], blocks: list[bytes], roster_section_ids: set[str]
) -> CheckedPartition:
    """blocks has every record whose first argument is in this partition, as student_ids are."""
    result = CheckedPartition()
    parts = {department: DepartmentPart() for department in catalog.departments.values()}
    student_events: dict[Student, list[Event]] = {catalog.students[student_id]: [] for student_id in student_ids}
    refused_writes = {}
    for event in load_events(catalog, blocks, result.violations):
        check_record(event, result.violations)
        if not event.is_found or event.reason == "NOT_FOUND":
            continue
        subject = event.arguments[0]
        if event.outcome in ("committed", "rejected"):
            if isinstance(subject, Student):
                student_events[subject].append(event)
            else:
                department = subject if isinstance(subject, Department) else subject.course.department
                parts[department].counter_events.append(event.to_row())
        elif event.outcome == "refused" and event.operation in ("set_capacity", *rules.STUDENT_WRITES):
            refused_writes[subject.id] = event
    spans: dict[Section, list[EnrollmentSpan]] = {
        catalog.sections[section_id]: [] for section_id in roster_section_ids & catalog.sections.keys()
    }
    for student, events in student_events.items():
        chain = check_student(student, events, result.violations)
        add_chain(chain, parts)
        if spans:
            add_enrollment_spans(student, chain, spans)
        result.student_rows.append(build_student_row(student, chain.states[-1], len(chain.writes)))
    for section, section_spans in spans.items():
        parts[section.course.department].spans[section.id] = section_spans
    result.department_parts = {department.id: pickle.dumps(part) for department, part in parts.items()}
    result.refused_by_id = {entity_id: str(event) for entity_id, event in refused_writes.items()}
    return result


def load_events(catalog: Catalog, blocks: list[bytes], violations: Violations) -> list[Event]:
    """Return the well-formed records, sorted by index."""
    events = []
    for row in sorted((row for block in blocks for row in marshal.loads(block)), key=itemgetter(0)):
        try:
            events.append(create_event(catalog, row))
        except (KeyError, TypeError, ValueError) as error:
            violations.add_violation("malformed_record", f"index {row[0]}: {error!r}")
    return events


def add_chain(chain: VersionChain, parts: dict[Department, DepartmentPart]) -> None:
    for write, earliest_us, latest_us in zip(chain.writes, chain.earliest_us[1:], chain.latest_us[1:]):
        source, target = rules.get_source_and_target(write.operation, write.arguments)
        source_index = NO_SECTION if source is None else source.counter_index
        if source is not None and (target is None or target.course.department is not source.course.department):
            parts[source.course.department].changes.fromlist([source_index, NO_SECTION, earliest_us, latest_us])
            source_index = NO_SECTION
        if target is not None:
            parts[target.course.department].changes.fromlist(
                [source_index, target.counter_index, earliest_us, latest_us]
            )
    for event, start_us, end_us in chain.capacity_rejections:
        parts[event.arguments[-1].course.department].capacity_rejections.append((event.to_row(), start_us, end_us))
