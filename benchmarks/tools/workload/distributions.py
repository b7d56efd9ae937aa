"""Random distributions and apportionment."""

import math
import random
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import Generic, TypeVar

Item = TypeVar("Item")


class WeightedSampler(Generic[Item]):
    def __init__(self, items: Sequence[Item], weights: Sequence[float], rng: random.Random) -> None:
        self.items = items
        self.cumulative_weights = list(accumulate(weights))
        self.total_weight = self.cumulative_weights.pop()
        self.rng = rng

    def sample_item(self) -> Item:
        return self.items[bisect_right(self.cumulative_weights, self.rng.random() * self.total_weight)]


def compute_zipf_weights(count: int, exponent: float) -> list[float]:
    """Return count weights that sum to 1, in descending order."""
    weights = [rank**-exponent for rank in range(1, count + 1)]
    total_weight = math.fsum(weights)
    return [weight / total_weight for weight in weights]


def apportion_total(total: int, weights: Sequence[float], minimum: int) -> list[int]:
    """Split total into one integer per weight, each at least minimum."""
    cumulative_weights = list(accumulate(weights))
    remainder = max(0, total - minimum * len(weights))
    boundaries = [0] + [round(remainder * weight / cumulative_weights[-1]) for weight in cumulative_weights]
    return [minimum + end - start for start, end in zip(boundaries, boundaries[1:])]


def generate_arrival_times(rng: random.Random, rate: float, start_seconds: float, end_seconds: float) -> Iterator[int]:
    """Yield the times in microseconds of a Poisson process with rate arrivals per second."""
    time_seconds = start_seconds + rng.expovariate(rate)
    while time_seconds < end_seconds:
        yield math.floor(time_seconds * 1e6)
        time_seconds += rng.expovariate(rate)
