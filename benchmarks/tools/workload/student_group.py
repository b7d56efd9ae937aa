"""The requests of one group of students, which a process of its own samples in rounds."""

from collections import Counter
from dataclasses import dataclass, field
from typing import ClassVar

from registration import rules
from registration.files import format_trace_row

from .traffic import Traffic

NEARLY_FULL_FREE_SHARE = 0.2


@dataclass
class Round:
    """times_us and lines have one element for each request. outcomes omits the rows with time_us < 0."""

    times_us: list[int] = field(default_factory=list)
    lines: list[str] = field(default_factory=list)
    outcomes: Counter[tuple[str, str | None]] = field(default_factory=Counter)
    count_changes: dict[int, int] = field(default_factory=dict)  # By counter index.


class GroupState:
    """The process's copy of the traffic, whose model has the states of this group's students only."""

    traffic: ClassVar[Traffic]
    index: ClassVar[int]


def initialize_group(traffic: Traffic, group_index: int, group_count: int) -> None:
    GroupState.traffic, GroupState.index = traffic, group_index
    traffic.rng.seed(traffic.rng.getrandbits(64) + group_index)
    traffic.sampler.restrict_students(group_index, group_count)


def sample_round(
    free_seats: dict[int, int], group_count: int, rate: float, start_seconds: float, end_seconds: float
) -> Round:
    """free_seats has the seats that all groups share, for each counter that changed in the previous round."""
    sampler = GroupState.traffic.sampler
    counts, limits = sampler.model.counts, sampler.model.limits
    for index, seat_count in free_seats.items():
        # Rounding up lets every group sample a small section. The last seats are divided exactly.
        is_nearly_full = seat_count <= NEARLY_FULL_FREE_SHARE * limits[index]
        rounding = (GroupState.index + index) % group_count if is_nearly_full else group_count - 1
        counts[index] = limits[index] - (seat_count + rounding) // group_count
    initial_counts = counts.copy()
    changed_indexes: set[int] = set()
    result = Round()
    for time_us, (operation, arguments) in GroupState.traffic.generate_requests(
        rate / group_count, start_seconds, end_seconds
    ):
        reason = sampler.execute_request(operation, arguments)
        source, target = rules.get_source_and_target(operation, arguments)
        for section in (source, target):
            if section is not None:
                changed_indexes.update(section.counter_indexes)
        result.times_us.append(time_us)
        result.lines.append(format_trace_row(time_us, operation, [argument.id for argument in arguments]))
        if time_us >= 0:
            result.outcomes[operation, reason] += 1
    result.count_changes = {index: counts[index] - initial_counts[index] for index in changed_indexes}
    return result
