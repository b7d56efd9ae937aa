"""Time slots: each cohort starts at once and submits saved schedules, with duplicate submissions."""

from collections.abc import Iterator

from registration.catalog import Student
from workload.distributions import generate_arrival_times
from workload.request_sampler import Request

from .base import Action, Workload
from .catalog_builder import COHORT_COUNT, CatalogShape

SLOT_SECONDS = 6
# (start, end, multiple of the mean rate) within one slot.
RATE_PROFILE = ((0.0, 0.5, 4.0), (0.5, 1.5, 1.75), (1.5, 6.0, 0.5))


class CohortBursts(Workload):
    shape = CatalogShape(hot_shares=(), department_exponent=1.0, seats_per_student=8, initial_enrollments_per_student=0)

    def prepare_state(self) -> None:
        self.students = list(self.catalog.students.values())

    def generate_arrivals(self, rate: float, seconds: float, warmup_seconds: float) -> Iterator[int]:
        yield from generate_arrival_times(self.rng, rate / 4, -warmup_seconds, 0)
        for slot_start in range(0, int(seconds) + 1, SLOT_SECONDS):
            for start, end, multiple in RATE_PROFILE:
                yield from generate_arrival_times(
                    self.rng, rate * multiple, slot_start + start, min(seconds, slot_start + end)
                )

    def start_action(self, time_us: int) -> Action:
        rng = self.rng
        cohort = max(0, time_us) // (SLOT_SECONDS * 1_000_000) % COHORT_COUNT
        student = self.students[int((cohort + rng.random()) * len(self.students) / COHORT_COUNT)]
        if time_us < 0:
            yield "get_schedule", (student,)
            return
        for _ in range(rng.randint(4, 6)):
            request = self.sample_schedule_change(student)
            yield request
            if rng.random() < 0.08:
                yield rng.choice((0, 300, 5_000))
                yield request
            yield rng.randrange(100)
        yield rng.randrange(5_000, 50_000)
        yield "get_schedule", (student,)

    def sample_schedule_change(self, student: Student) -> Request:
        """Return an enroll, or a swap or a drop if the student's schedule is complete."""
        rng = self.rng
        sections = self.model.states[student.index].sections
        for attempt in range(12):
            target = self.sampler.sample_section(rng.choice(student.departments))
            request: Request = ("enroll", (student, target))
            if sections and (len(sections) >= 6 or attempt >= 6):
                request = ("swap", (student, rng.choice(sections), target))
            if self.model.find_reason(*request) is None:
                return request
        return ("drop", (student, rng.choice(sections))) if sections else request
