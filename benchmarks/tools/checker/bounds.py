"""Bounds on counters and capacities, given an interval for the serialization point of each write.

All intervals are closed: two requests are ordered only if one ends strictly before the other starts.
Step functions use doubled timestamps as keys. Key 2t is "possibly applied from t", and key 2t + 1 is
"certainly applied after t".
"""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Sequence
from functools import cached_property
from itertools import accumulate

from .history import INFINITY_US

BLOCK_SIZE = 64


class RangeExtremum:
    """Range minimum or maximum queries in logarithmic time."""

    def __init__(self, values: Sequence[int], select: Callable[[Iterable[int]], int]) -> None:
        self.values = values
        self.select = select

    @cached_property
    def blocks(self) -> "RangeExtremum":
        starts = range(0, len(self.values), BLOCK_SIZE)
        return RangeExtremum([self.select(self.values[start : start + BLOCK_SIZE]) for start in starts], self.select)

    def query_range(self, start: int, end: int) -> int:
        """Return the extremum of the non-empty slice values[start:end]."""
        if end - start <= 3 * BLOCK_SIZE:
            return self.select(self.values[start:end])
        start_block, end_block = start // BLOCK_SIZE + 1, (end - 1) // BLOCK_SIZE
        return self.select(
            (
                self.select(self.values[start : start_block * BLOCK_SIZE]),
                self.blocks.query_range(start_block, end_block),
                self.select(self.values[end_block * BLOCK_SIZE : end]),
            )
        )


class StepFunction:
    """values[i] is the value after the first i keys. Odd keys add odd_step and even keys subtract it."""

    def __init__(self, initial: int, keys: list[int], odd_step: int, select: Callable[[Iterable[int]], int]) -> None:
        keys.sort()
        self.keys = array("q", keys)
        self.values = array("q", accumulate([odd_step if key & 1 else -odd_step for key in keys], initial=initial))
        self.extremum = RangeExtremum(self.values, select)

    def query_interval(self, start_us: int, end_us: int) -> int:
        return self.extremum.query_range(bisect_right(self.keys, 2 * start_us), bisect_right(self.keys, 2 * end_us) + 1)


class CounterBounds:
    """One enrollment counter. All changes must be added before the first query."""

    def __init__(self, initial: int) -> None:
        self.initial = initial
        # Each change appends its earliest and its latest serialization time.
        self.increments = array("q")
        self.decrements = array("q")

    @cached_property
    def lower(self) -> StepFunction:
        keys = [2 * time_us + 1 for time_us in self.increments[1::2]]
        keys += [2 * time_us for time_us in self.decrements[::2]]
        return StepFunction(self.initial, keys, 1, min)

    @cached_property
    def upper(self) -> StepFunction:
        keys = [2 * time_us for time_us in self.increments[::2]]
        keys += [2 * time_us + 1 for time_us in self.decrements[1::2]]
        return StepFunction(self.initial, keys, -1, max)

    @cached_property
    def sorted_times(self) -> list[list[int]]:
        return [sorted(changes[offset::2]) for changes in (self.increments, self.decrements) for offset in (0, 1)]

    def count_possible_changes(self, start_us: int, end_us: int) -> tuple[int, int]:
        """Return how many increments and how many decrements can be serialized in the interval."""
        increment_starts, increment_ends, decrement_starts, decrement_ends = self.sorted_times
        return (
            bisect_right(increment_starts, end_us) - bisect_left(increment_ends, start_us),
            bisect_right(decrement_starts, end_us) - bisect_left(decrement_ends, start_us),
        )


class LimitRegister:
    """A capacity or quota with its writes, each given as (sent_us, end_us, value)."""

    def __init__(self, initial: int, writes: list[tuple[int, int, int]]) -> None:
        self.writes = sorted([(-INFINITY_US, -INFINITY_US, initial), *writes])
        self.minimum = min(write[2] for write in self.writes)
        self.starts = [write[0] for write in self.writes]
        self.end_maxima: list[int] = list(accumulate((write[1] for write in self.writes), max))
        writes_by_end = sorted(self.writes, key=lambda write: write[1])
        self.ends = [write[1] for write in writes_by_end]
        self.start_maxima: list[int] = list(accumulate((write[0] for write in writes_by_end), max))

    def list_possible_values(self, start_us: int, end_us: int) -> list[int]:
        """Return the values of the writes that were sent by end_us and not certainly overwritten by start_us."""
        cutoff_us = self.start_maxima[bisect_left(self.ends, start_us) - 1]
        candidates = self.writes[bisect_left(self.end_maxima, cutoff_us) : bisect_right(self.starts, end_us)]
        return [value for _, write_end_us, value in candidates if write_end_us >= cutoff_us]
