"""The registration rules as pure functions, used by the generators and the checker."""

from collections.abc import Sequence
from typing import Any, NamedTuple

from .catalog import Catalog, Department, Section, Student

# Catalog entities, and an int for the capacity of set_capacity.
Arguments = tuple[Any, ...]

PARAMETERS = {
    "enroll": ("students", "sections"),
    "drop": ("students", "sections"),
    "swap": ("students", "sections", "sections"),
    "join_department": ("students", "departments"),
    "leave_department": ("students", "departments"),
    "set_capacity": ("sections", "integer"),
    "get_schedule": ("students",),
    "get_seats": ("sections",),
    "get_roster": ("sections",),
    "audit_department": ("departments",),
}
STUDENT_WRITES = frozenset({"enroll", "drop", "swap", "join_department", "leave_department"})
# In the order of Section.counter_indexes, which is also the order of precedence.
CAPACITY_REASONS = ("SECTION_FULL", "COURSE_FULL", "QUOTA_EXHAUSTED")


class StudentState(NamedTuple):
    sections: tuple[Section, ...]
    departments: tuple[Department, ...]
    credits: int
    meeting_mask: int


def resolve_arguments(catalog: Catalog, operation: str, values: Sequence[Any]) -> Arguments | None:
    """Map ids to entities. Return None if an id does not exist (NOT_FOUND)."""
    parameters = PARAMETERS[operation]
    if len(values) != len(parameters):
        raise ValueError(f"{operation} takes {len(parameters)} arguments, got {values!r}")
    arguments = tuple(
        [
            int(value) if parameter == "integer" else getattr(catalog, parameter).get(value)
            for parameter, value in zip(parameters, values)
        ]
    )
    return None if None in arguments else arguments


def get_source_and_target(operation: str, arguments: Arguments) -> tuple[Section | None, Section | None]:
    """Return the section that a student write drops and the section that it adds."""
    if operation == "enroll":
        return None, arguments[1]
    if operation == "swap":
        return arguments[1], arguments[2]
    if operation == "drop":
        return arguments[1], None
    return None, None


def create_initial_state(student: Student) -> StudentState:
    state = StudentState((), student.departments, 0, 0)
    for section in student.initial_sections:
        state = apply_student_write(state, "enroll", (student, section))
    return state


def find_student_reason(state: StudentState, operation: str, arguments: Arguments) -> str | None:
    """Return the first rejection reason that depends on the student's state alone, or None."""
    sections, departments, credits, meeting_mask = state
    if operation == "join_department":
        return "ALREADY_A_MEMBER" if arguments[1] in departments else None
    if operation == "leave_department":
        if arguments[1] not in departments:
            return "NOT_A_MEMBER"
        if any(section.course.department is arguments[1] for section in sections):
            return "STILL_ENROLLED"
        return "LAST_DEPARTMENT" if len(departments) == 1 else None
    source, target = get_source_and_target(operation, arguments)
    if source is not None:
        if source not in sections:
            return "NOT_ENROLLED"
        credits -= source.course.credits
        meeting_mask &= ~source.meeting_mask
    if target is None:
        return None
    course = target.course
    if course.department not in departments:
        return "NOT_A_MEMBER"
    for section in sections:
        if section.course is course and section is not source:
            return "ALREADY_ENROLLED"
    if meeting_mask & target.meeting_mask:
        return "TIME_CONFLICT"
    return "CREDIT_LIMIT" if credits + course.credits > arguments[0].max_credits else None


def find_capacity_reason(counts: list[int], limits: list[int], source: Section | None, target: Section) -> str | None:
    """Return the first capacity reason for adding target after dropping source, or None."""
    released = source.counter_indexes if source is not None else ()
    for counter_index in target.counter_indexes:
        if counts[counter_index] - (counter_index in released) >= limits[counter_index]:
            return CAPACITY_REASONS[target.counter_indexes.index(counter_index)]
    return None


def find_set_capacity_reason(enrolled: int, capacity: int) -> str | None:
    return "BELOW_ENROLLMENT" if capacity < enrolled else None


def apply_student_write(state: StudentState, operation: str, arguments: Arguments) -> StudentState:
    """Return the state after a committed write. The rules are not evaluated."""
    sections, departments, credits, meeting_mask = state
    source, target = get_source_and_target(operation, arguments)
    if source is not None and source in sections:
        index = sections.index(source)
        sections = sections[:index] + sections[index + 1 :]
        credits -= source.course.credits
        meeting_mask &= ~source.meeting_mask
    if target is not None:
        sections += (target,)
        credits += target.course.credits
        meeting_mask |= target.meeting_mask
    elif operation == "join_department":
        departments += (arguments[1],)
    elif operation == "leave_department":
        departments = tuple(department for department in departments if department is not arguments[1])
    return StudentState(sections, departments, credits, meeting_mask)
