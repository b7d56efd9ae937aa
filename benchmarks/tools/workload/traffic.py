"""Students, and a constant rate of enrolls, swaps and drops, for any catalog of courses."""

import random
from collections.abc import Iterator
from itertools import chain

from registration.catalog import Catalog, Department, Section

from .distributions import WeightedSampler, generate_arrival_times
from .request_sampler import Request, RequestSampler

TimedRequest = tuple[int, Request]
INITIAL_ENROLLMENTS_PER_STUDENT = 0.5


def count_students(scale: float) -> int:
    return max(100, round(400_000 * scale))


def sample_memberships(
    student_count: int, shares: dict[Department, float], count_range: tuple[int, int], rng: random.Random
) -> Iterator[tuple[Department, ...]]:
    """Yield the departments of each student, sampled by share of the requests. count_range is inclusive."""
    departments = list(shares)
    sampler = WeightedSampler(departments, [max(share, 0.1 / len(shares)) for share in shares.values()], rng)
    for index in range(student_count):
        membership_count = rng.randint(*count_range)
        # The first students guarantee that each department has a member.
        memberships = [departments[index]] if index < len(departments) else []
        while len(memberships) < membership_count:
            department = sampler.sample_item()
            if department not in memberships:
                memberships.append(department)
        yield tuple(memberships)


class Traffic:
    """Adds initial enrollments to catalog, and samples requests. shares are the departments' parts of them."""

    def __init__(
        self,
        catalog: Catalog,
        shares: dict[Department, float],
        section_weights: dict[Section, float],
        rng: random.Random,
    ) -> None:
        self.rng = rng
        self.read_share = 0.0
        self.warmup_rate_share = 1.0
        self.unchecked_enroll_percent = 5
        self.section_weights = section_weights
        self.department_sampler = WeightedSampler(list(shares), list(shares.values()), rng)
        self.sampler = RequestSampler(catalog, section_weights, rng)
        for _ in range(round(INITIAL_ENROLLMENTS_PER_STUDENT * len(catalog.students))):
            self.sampler.execute_request(*self.sampler.sample_unchecked_enroll(self.department_sampler.sample_item()))
        self.sampler.save_initial_enrollments()

    def generate_requests(self, rate: float, start_seconds: float, end_seconds: float) -> Iterator[TimedRequest]:
        """The caller must execute each request on the sampler before it takes the next."""
        sampler = self.sampler
        method_sampler = WeightedSampler(
            [
                sampler.sample_enroll,
                sampler.sample_unchecked_enroll,
                sampler.sample_swap_across_departments,
                sampler.sample_swap_within_course,
                sampler.sample_swap_within_department,
                sampler.sample_drop,
            ],
            [55 - self.unchecked_enroll_percent, self.unchecked_enroll_percent, 8.75, 8.75, 17.5, 10],
            self.rng,
        )
        steps = [(rate, start_seconds, end_seconds)]
        if self.warmup_rate_share != 1:
            warmup_step = (rate * self.warmup_rate_share, start_seconds, min(0, end_seconds))
            steps = [warmup_step, (rate, max(0, start_seconds), end_seconds)]
        for time_us in chain.from_iterable(generate_arrival_times(self.rng, *step) for step in steps):
            department = self.department_sampler.sample_item()
            if self.read_share and self.rng.random() < self.read_share:
                yield time_us, sampler.sample_read(department)
                continue
            # A drop replaces a request for which no committing arguments were found, which prevents saturation.
            request = (
                method_sampler.sample_item()(department)
                or sampler.sample_drop(department)
                or sampler.sample_unchecked_enroll(department)
            )
            yield time_us, request
