"""A few students run scripts that send half of the requests, most of them enrolls in full sections."""

from itertools import cycle

from registration.catalog import Department, Section, Student
from registration.rules import find_student_reason
from workload.distributions import WeightedSampler, compute_zipf_weights
from workload.request_sampler import ATTEMPT_LIMIT

from .base import Action, Workload
from .catalog_builder import CatalogShape

SCRIPT_STUDENT_SHARE = 0.0025
SCRIPT_EXPONENT = 0.8  # Zipf exponent of the request rates of the scripts.
WATCHED_SECTION_SHARE = 0.05
WATCH_LIST_SIZES = (2, 3, 4, 5, 6)


class StudentScripts(Workload):
    shape = CatalogShape(hot_shares=(0.2,), membership_counts=(2, 3, 3, 4), unscheduled_share=0.4)

    def prepare_state(self) -> None:
        """Make some sections full, and give each script a watch list of these."""
        rng, counts = self.rng, self.model.counts
        sections = list(self.catalog.sections.values())
        self.scanned_sections = cycle(sections)
        watched_sections: dict[Department, list[Section]] = {department: [] for department in self.departments}
        for section in sections:
            if counts[section.counter_index] > 0 and rng.random() < WATCHED_SECTION_SHARE:
                section.capacity = counts[section.counter_index]
                watched_sections[section.course.department].append(section)
        self.model.limits = self.catalog.list_limits()
        self.watch_lists: dict[Student, list[Section]] = {}
        script_count = max(10, round(SCRIPT_STUDENT_SHARE * len(self.catalog.students)))
        for student in rng.sample(list(self.catalog.students.values()), len(self.catalog.students)):
            state = self.model.states[student.index]
            candidates = [
                section
                for department in student.departments
                for section in watched_sections[department]
                if find_student_reason(state, "enroll", (student, section)) is None
            ]
            if state.sections and candidates:
                self.watch_lists[student] = rng.sample(candidates, min(len(candidates), rng.choice(WATCH_LIST_SIZES)))
            if len(self.watch_lists) == script_count:
                break
        self.swap_pairs = {
            student: [self.sample_swap_pair(student, section) for section in student.initial_sections]
            for student in self.watch_lists
        }
        self.script_sampler = WeightedSampler(
            list(self.watch_lists), compute_zipf_weights(len(self.watch_lists), SCRIPT_EXPONENT), rng
        )

    def sample_swap_pair(self, student: Student, source: Section) -> tuple[Section, Section]:
        """Return source and an alternative to it, or source twice if none is found."""
        for _ in range(ATTEMPT_LIMIT):
            target = self.sampler.sample_section(self.rng.choice(student.departments))
            if target is not source and self.model.find_reason("swap", (student, source, target)) is None:
                return source, target
        return source, source

    def start_action(self, time_us: int) -> Action:
        selector = self.rng.random()
        if selector < 0.15:
            yield from self.run_script(self.script_sampler.sample_item())
        elif selector < 0.30:
            yield "get_seats", (next(self.scanned_sections),)  # A notification service that scans the catalog.
        else:
            # Other writes of a script's student would invalidate its swap pairs.
            for _ in range(ATTEMPT_LIMIT):
                request = self.sample_background_write(self.sample_department())
                if request[1][0] not in self.watch_lists:
                    break
            yield request

    def run_script(self, student: Student) -> Action:
        """Run one iteration: request each watched section, swap between two others, and read the schedule."""
        rng, watch_list = self.rng, self.watch_lists[student]
        for section in watch_list:
            if section not in self.model.states[student.index].sections:
                yield "enroll", (student, section)
            elif rng.random() < 0.2:
                # The script transfers its seat to another student.
                yield "drop", (student, section)
                yield rng.randrange(5_000, 20_000)
                yield "enroll", (self.sample_eligible_student(section), section)
            yield rng.randrange(50, 500)
        if rng.random() < 0.8:
            # With fixed pairs, a concurrent execution converges to the model's state after a reordered swap.
            source, target = rng.choice(self.swap_pairs[student])
            if target in self.model.states[student.index].sections:
                source, target = target, source
            yield "swap", (student, source, target)
            yield rng.randrange(500, 5_000)
        yield "get_schedule", (student,)
