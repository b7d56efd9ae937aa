"""Linearizability of one student's events: the versions give the total order of the writes."""

from dataclasses import dataclass
from heapq import heappop, heappush
from itertools import accumulate
from operator import attrgetter

from registration import rules
from registration.catalog import Student
from registration.rules import StudentState

from .history import INFINITY_US, Event
from .violations import Violations


@dataclass(slots=True)
class VersionChain:
    """states[v] is the state at version v, and writes[v - 1] is serialized in [earliest_us[v], latest_us[v]].

    Both time lists have a sentinel for version 0 and one for the version after the last.
    """

    writes: list[Event]
    states: list[StudentState]
    earliest_us: list[int]
    latest_us: list[int]
    # Rejections with a capacity reason, and the interval in which the student's own rules can have passed.
    capacity_rejections: list[tuple[Event, int, int]]


def check_student(student: Student, events: list[Event], violations: Violations) -> VersionChain:
    """Check the committed and rejected events of student, and return its version chain."""
    writes = [event for event in events if event.outcome == "committed" and event.operation != "get_schedule"]
    writes.sort(key=attrgetter("result"))
    is_contiguous = check_versions(writes, violations)
    states = [rules.create_initial_state(student)]
    for write in writes:
        reason = rules.find_student_reason(states[-1], write.operation, write.arguments)
        if reason is not None and is_contiguous:
            violations.add_violation("illegal_commit", f"{write}: the preceding version requires {reason}")
        states.append(rules.apply_student_write(states[-1], write.operation, write.arguments))
    chain = VersionChain(
        writes,
        states,
        [-INFINITY_US, *[write.sent_us for write in writes], INFINITY_US],
        [-INFINITY_US, *[write.end_us for write in writes], INFINITY_US],
        [],
    )
    if is_contiguous:
        check_real_time_order(chain, events, violations)
    return chain


def check_versions(writes: list[Event], violations: Violations) -> bool:
    """Return whether the versions of writes are exactly 1, 2, ..., len(writes)."""
    is_contiguous = True
    previous_version = 0
    for write in writes:
        if write.result != previous_version + 1:
            kind = "version_gap" if write.result > previous_version else "duplicate_version"
            violations.add_violation(kind, f"{write}: the preceding committed version is {previous_version}")
            is_contiguous = False
        previous_version = write.result
    return is_contiguous


def check_real_time_order(chain: VersionChain, events: list[Event], violations: Violations) -> None:
    """Assign each event the lowest version that real time permits, and narrow the intervals of the writes.

    The lowest assignment constrains later events least, so it fails only if no assignment exists.
    """
    earliest_us: list[int] = list(accumulate(chain.earliest_us, max))
    latest_us = chain.latest_us.copy()
    in_flight: list[tuple[int, int, int]] = []  # A heap of (end_us, version, index).
    minimum_version, witness_index = 0, -1
    capacity_rejections = []
    is_consistent = True
    for event in sorted(events, key=lambda event: event.sent_us):
        while in_flight and in_flight[0][0] < event.sent_us:
            _, version, index = heappop(in_flight)
            if version > minimum_version:
                minimum_version, witness_index = version, index
        if event.outcome == "rejected":
            versions = list_justifying_versions(chain, earliest_us, event, minimum_version)
            if not versions:
                violations.add_violation(
                    "unjustified_rejection", f"{event}: no possible version from {minimum_version} gives this reason"
                )
                continue
            version, last_version = versions[0], versions[-1]
            if event.reason in rules.CAPACITY_REASONS:
                capacity_rejections.append((event, version, last_version))
        else:
            is_read = event.operation == "get_schedule"
            version = last_version = event.result["version"] if is_read else event.result
            if is_read and not check_schedule(chain, earliest_us, event, violations):
                continue
            if version < minimum_version or (version == minimum_version and not is_read):
                violations.add_violation(
                    "stale_read" if is_read else "real_time_order",
                    f"{event}: index {witness_index} had completed with version {minimum_version} or later",
                )
                is_consistent = False
        heappush(in_flight, (event.end_us, version, event.index))
        latest_us[version] = min(latest_us[version], event.end_us)
        earliest_us[last_version + 1] = max(earliest_us[last_version + 1], event.sent_us)
    if not is_consistent:
        return
    earliest_us = list(accumulate(earliest_us, max))
    latest_us = list(accumulate(reversed(latest_us), min))
    latest_us.reverse()
    if any(earliest > latest for earliest, latest in zip(earliest_us, latest_us)):
        violations.add_violation("real_time_order", f"{events[0]}: the student's versions have no real-time order")
        return
    chain.earliest_us, chain.latest_us = earliest_us, latest_us
    for event, version, last_version in capacity_rejections:
        start_us, end_us = max(event.sent_us, earliest_us[version]), min(event.end_us, latest_us[last_version + 1])
        chain.capacity_rejections.append((event, start_us, end_us))


def list_justifying_versions(
    chain: VersionChain, earliest_us: list[int], event: Event, minimum_version: int
) -> list[int]:
    """Return the versions that can exist during event and in which the student's rules agree with its reason."""
    if event.operation == "get_schedule":
        return []
    is_capacity_reason = event.reason in rules.CAPACITY_REASONS and event.operation in ("enroll", "swap")
    expected_reason = None if is_capacity_reason else event.reason
    versions = []
    for version in range(minimum_version, len(chain.states)):
        if earliest_us[version] > event.end_us:
            break
        if rules.find_student_reason(chain.states[version], event.operation, event.arguments) == expected_reason:
            versions.append(version)
    return versions


def check_schedule(chain: VersionChain, earliest_us: list[int], event: Event, violations: Violations) -> bool:
    """Check the contents of a get_schedule result. Return whether its version can exist during event."""
    version = event.result["version"]
    if not 0 <= version < len(chain.states) or earliest_us[version] > event.end_us:
        violations.add_violation("uncommitted_read", f"{event}: no write committed this version by completed_us")
        return False
    section_ids = sorted(section.id for section in chain.states[version].sections)
    department_ids = sorted(department.id for department in chain.states[version].departments)
    if event.result["sections"] != section_ids or event.result["departments"] != department_ids:
        violations.add_violation("incorrect_schedule", f"{event}: expected {section_ids} and {department_ids}")
    return True
