"""Checks of capacities, quotas, capacity rejections and counter reads against interval bounds."""

from collections import defaultdict
from collections.abc import Iterable
from heapq import heappop, heappush
from itertools import chain

from registration import rules
from registration.catalog import Catalog, Section

from .bounds import CounterBounds, LimitRegister
from .history import Event
from .violations import Violations

NO_SECTION = -1


class CounterChecker:
    """The counters of one department. Call add_changes for all writes before any check_* method."""

    def __init__(
        self,
        catalog: Catalog,
        initial_values: dict[int, tuple[int, int]],
        events: list[Event],
        violations: Violations,
    ) -> None:
        """initial_values has each counter's count and limit, by counter index.

        events are the committed and rejected events whose first argument is a section or the department.
        """
        self.catalog = catalog
        self.events = events
        self.violations = violations
        self.counters = {index: CounterBounds(count) for index, (count, _) in initial_values.items()}
        writes: dict[int, list[tuple[int, int, int]]] = defaultdict(list)
        for event in events:
            if event.operation == "set_capacity" and event.outcome == "committed":
                writes[event.arguments[0].counter_index].append((event.sent_us, event.end_us, event.arguments[1]))
        self.limits = {
            index: LimitRegister(limit, writes.get(index, [])) for index, (_, limit) in initial_values.items()
        }

    def add_changes(self, changes: Iterable[Iterable[int]]) -> None:
        """Each of changes has four values for each write: its source and target section, earliest_us and latest_us.

        A section is a counter index, or NO_SECTION if the write has none in this department.
        """
        counters = self.counters
        counters_by_section: dict[int, list[CounterBounds]] = {NO_SECTION: []}
        for index in counters:
            owner = self.catalog.counter_owners[index]
            if isinstance(owner, Section):
                counters_by_section[index] = [counters[counter_index] for counter_index in owner.counter_indexes]
        values = chain.from_iterable(changes)
        for source, target, *interval in zip(values, values, values, values):
            released, acquired = counters_by_section[source], counters_by_section[target]
            for counter in released:
                if counter not in acquired:
                    counter.decrements.fromlist(interval)
            for counter in acquired:
                if counter not in released:
                    counter.increments.fromlist(interval)

    def check_limits(self) -> None:
        """Report each counter whose lower bound exceeds every limit that is possible at the same time."""
        for index, counter in self.counters.items():
            owner, limit = self.catalog.counter_owners[index], self.limits[index]
            if counter.initial + len(counter.increments) // 2 <= limit.minimum:
                continue
            lower = counter.lower
            # Each (t, count) is a lower bound for the state between times t and t + 1.
            samples = [
                (key >> 1, count)
                for key, count in zip(lower.keys, lower.values[1:])
                if count > limit.minimum and key & 1
            ]
            samples += [(end_us, lower.query_interval(end_us + 1, end_us + 1)) for end_us in limit.ends[1:]]
            for time_us, count in samples:
                maximum = max(limit.list_possible_values(time_us + 1, time_us + 1))
                if count > maximum:
                    self.violations.add_violation(
                        "limit_exceeded",
                        (
                            f"{type(owner).__name__.lower()} {owner.id}: at least {count} enrollments "
                            f"after {time_us} us, limit at most {maximum}"
                        ),
                    )
                    break

    def check_capacity_rejection(self, event: Event, start_us: int, end_us: int) -> None:
        problem = self.find_rejection_problem(event, start_us, end_us)
        if problem is not None:
            self.violations.add_violation("unjustified_capacity_rejection", f"{event}: {problem}")

    def find_rejection_problem(self, event: Event, start_us: int, end_us: int) -> str | None:
        """The reason's counter must possibly be at its limit, and each preceding counter possibly below its limit."""
        source, target = rules.get_source_and_target(event.operation, event.arguments)
        assert target is not None
        for reason, counter_index in zip(rules.CAPACITY_REASONS, target.counter_indexes):
            is_released = source is not None and counter_index in source.counter_indexes
            counter = self.counters[counter_index]
            limits = self.limits[counter_index].list_possible_values(start_us, end_us)
            if reason == event.reason:
                if is_released:
                    return "the swap's drop decrements the same counter"
                maximum = counter.upper.query_interval(start_us, end_us)
                return f"at most {maximum} enrollments, limit at least {min(limits)}" if maximum < min(limits) else None
            if not is_released and counter.lower.query_interval(start_us, end_us) >= max(limits):
                return f"{reason} applies during the whole interval and has precedence"
        return None

    def check_events(self) -> None:
        """Check set_capacity, get_seats, get_roster and audit_department."""
        reads: dict[int, list[tuple[Event, int]]] = defaultdict(list)
        for event in self.events:
            counter_index = event.arguments[0].counter_index
            counter = self.counters[counter_index]
            minimum = counter.lower.query_interval(event.sent_us, event.end_us)
            maximum = counter.upper.query_interval(event.sent_us, event.end_us)
            if event.outcome == "rejected":
                if event.operation != "set_capacity" or event.reason != rules.find_set_capacity_reason(
                    maximum, event.arguments[1]
                ):
                    self.violations.add_violation("unjustified_rejection", f"{event}: at most {maximum} enrollments")
            elif event.operation == "set_capacity":
                if rules.find_set_capacity_reason(max(0, minimum), event.arguments[1]) is not None:
                    self.violations.add_violation("illegal_commit", f"{event}: at least {minimum} enrollments")
            else:
                reads[counter_index].append((event, self.check_read(event, max(0, minimum), maximum)))
        for counter_index, counter_reads in reads.items():
            self.check_read_order(self.counters[counter_index], counter_reads)

    def check_read(self, event: Event, minimum: int, maximum: int) -> int:
        """Check one read against the counter's bounds, and return the count that it observed."""
        result = event.result
        limits = self.limits[event.arguments[0].counter_index].list_possible_values(event.sent_us, event.end_us)
        count: int
        if event.operation == "get_seats":
            count = result["enrolled"]
            if result["capacity"] not in limits:
                self.violations.add_violation("incorrect_capacity", f"{event}: possible capacities are {limits}")
            limits = [result["capacity"]]
        elif event.operation == "get_roster":
            count = len(result["students"])
        else:
            count = result["quota_used"]
            if not count == result["course_total"] == result["section_total"]:
                self.violations.add_violation("torn_audit", str(event))
        if not minimum <= count <= maximum:
            self.violations.add_violation("count_out_of_bounds", f"{event}: expected {minimum} to {maximum}")
        if count > max(limits):
            self.violations.add_violation("limit_exceeded", f"{event}: limit at most {max(limits)}")
        return count

    def check_read_order(self, counter: CounterBounds, reads: list[tuple[Event, int]]) -> None:
        """Check that writes can explain the difference between each read and the last read that preceded it."""
        reads.sort(key=lambda read: read[0].sent_us)
        in_flight: list[tuple[int, int]] = []  # A heap of (end_us, index in reads).
        previous_read = None
        for read_index, (event, count) in enumerate(reads):
            while in_flight and in_flight[0][0] < event.sent_us:
                previous_read = reads[heappop(in_flight)[1]]
            if previous_read is not None and previous_read[1] != count:
                previous_event, previous_count = previous_read
                increments, decrements = counter.count_possible_changes(previous_event.sent_us, event.end_us)
                if not -decrements <= count - previous_count <= increments:
                    self.violations.add_violation(
                        "non_monotonic_read",
                        (
                            f"{event}: index {previous_event.index} had read {previous_count}, with at most "
                            f"{increments} increments and {decrements} decrements in between"
                        ),
                    )
            heappush(in_flight, (event.end_us, read_index))
