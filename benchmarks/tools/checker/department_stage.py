"""The third stage: checks the counters and rosters of one department."""

import pickle
from operator import itemgetter

from registration.catalog import Catalog

from .counter_checks import CounterChecker
from .history import INFINITY_US, create_event
from .roster_checks import EnrollmentSpan, check_rosters
from .student_stage import DepartmentPart
from .violations import Violations


def check_department(
    catalog: Catalog, initial_values: dict[int, tuple[int, int]], pickled_parts: list[bytes]
) -> tuple[dict[int, list[int]], Violations]:
    """Return the possible final limits of the department's counters, which are the keys of initial_values."""
    violations = Violations()
    parts: list[DepartmentPart] = list(map(pickle.loads, pickled_parts))
    rows = sorted((row for part in parts for row in part.counter_events), key=itemgetter(0))
    events = [create_event(catalog, row) for row in rows]
    checker = CounterChecker(catalog, initial_values, events, violations)
    checker.add_changes([part.changes for part in parts])
    checker.check_limits()
    spans: dict[str, list[EnrollmentSpan]] = {}
    for part in parts:
        for row, start_us, end_us in part.capacity_rejections:
            checker.check_capacity_rejection(create_event(catalog, row), start_us, end_us)
        for section_id, section_spans in part.spans.items():
            spans.setdefault(section_id, []).extend(section_spans)
    checker.check_events()
    check_rosters(events, spans, violations)
    final_limits = {
        index: limit.list_possible_values(INFINITY_US + 1, INFINITY_US + 1) for index, limit in checker.limits.items()
    }
    return final_limits, violations
