"""The base class of the workloads, and the scheduler that interleaves their actions."""

import random
from abc import ABC, abstractmethod
from collections.abc import Iterator
from heapq import heappop, heappush
from itertools import count

from registration.catalog import Department, Section, Student
from registration.rules import find_student_reason
from workload.distributions import WeightedSampler, generate_arrival_times
from workload.request_sampler import ATTEMPT_LIMIT, Request, RequestSampler
from workload.traffic import TimedRequest

from .catalog_builder import CatalogBuilder, CatalogShape

# An action yields requests, and ints that delay its next request by that many microseconds.
# Each request is executed on the model before the action resumes.
Action = Iterator[Request | int]


class Workload(ABC):
    shape = CatalogShape()
    builder_class = CatalogBuilder

    def __init__(self, rng: random.Random, scale: float) -> None:
        builder = self.builder_class(rng, scale, self.shape)
        self.rng = rng
        self.catalog = builder.catalog
        self.departments = builder.departments  # The hot departments are first.
        self.sample_department = builder.department_sampler.sample_item
        self.sampler = sampler = RequestSampler(builder.catalog, builder.section_weights, rng)
        self.model = sampler.model
        for _ in range(round(self.shape.initial_enrollments_per_student * len(self.catalog.students))):
            request = sampler.sample_enroll(self.sample_department())
            if request is not None:
                sampler.execute_request(*request)
        sampler.save_initial_enrollments()
        self.method_sampler = WeightedSampler(
            [
                sampler.sample_enroll,
                sampler.sample_unchecked_enroll,
                sampler.sample_drop,
                sampler.sample_swap_within_course,
                sampler.sample_swap_within_department,
                sampler.sample_swap_across_departments,
            ],
            [28, 4, 30, 12, 16, 10],
            rng,
        )
        self.prepare_state()

    def prepare_state(self) -> None:
        """Override to adjust the catalog or to select hot entities after the initial enrollments exist."""

    @abstractmethod
    def start_action(self, time_us: int) -> Action:
        """Return an action that starts at time_us and yields at least one request."""

    def generate_arrivals(self, rate: float, seconds: float, warmup_seconds: float) -> Iterator[int]:
        return generate_arrival_times(self.rng, rate, -warmup_seconds, seconds)

    def generate_requests(self, rate: float, seconds: float, warmup_seconds: float) -> Iterator[TimedRequest]:
        """Yield one request per arrival on average: an action starts only if arrivals outnumber requests."""
        pending: list[tuple[int, int, Action]] = []
        sequence_numbers = count()
        request_balance = 0
        for arrival_us in self.generate_arrivals(rate, seconds, warmup_seconds):
            request_balance += 1
            if request_balance > 0:
                heappush(pending, (arrival_us, next(sequence_numbers), self.start_action(arrival_us)))
            while pending and pending[0][0] <= arrival_us:
                time_us, _, action = heappop(pending)
                for item in action:
                    if isinstance(item, int):
                        heappush(pending, (time_us + item, next(sequence_numbers), action))
                        break
                    request_balance -= 1
                    yield time_us, item

    def sample_background_write(self, department: Department) -> Request:
        """Return a write from a mix with as many committed enrolls as drops."""
        sampler = self.sampler
        return (
            self.method_sampler.sample_item()(department)
            or sampler.sample_swap_within_department(department)
            or sampler.sample_drop(department)
            or sampler.sample_unchecked_enroll(department)
        )

    def sample_eligible_student(self, section: Section) -> Student:
        """Return a member whose own state permits enrolling in section, or any member if none is found."""
        for _ in range(ATTEMPT_LIMIT):
            student = self.sampler.sample_member(section.course.department)
            if find_student_reason(self.model.states[student.index], "enroll", (student, section)) is None:
                break
        return student
