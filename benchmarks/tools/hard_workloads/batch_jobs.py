"""The registrar's jobs during the peak: cancelled courses whose students all move at once, and drops for nonpayment."""

import math
from collections.abc import Iterator
from heapq import merge

from registration.catalog import Course, Section, Student
from workload.request_sampler import Request
from workload.traffic import TimedRequest

from .base import Action, Workload
from .catalog_builder import CatalogShape

PERIOD_US = 3_000_000
JOB_OFFSET_US = 1_250_000  # Within the period.
JOB_SHARE = 0.15  # Of all requests. A job sends at the mean rate, so this is also its share of the time.
CANCELLED_STUDENT_SHARE = 0.006  # The preferred enrollment of a cancelled course, as a share of the students.
CANCELLED_COURSE_SHARE = 0.01
UNPAID_STUDENT_SHARE = 0.1


class BatchJobs(Workload):
    shape = CatalogShape(hot_shares=(0.2,), initial_enrollments_per_student=3)

    def prepare_state(self) -> None:
        """Select the courses to cancel, and raise the course capacity and the quota of a replacement for each."""
        counts = self.model.counts
        preferred_count = CANCELLED_STUDENT_SHARE * len(self.catalog.students)
        courses = sorted(
            self.catalog.courses.values(),
            key=lambda course: abs(math.log((counts[course.counter_index] + 1) / preferred_count)),
        )
        cancelled_count = max(8, round(CANCELLED_COURSE_SHARE * len(courses)))
        candidates = [course for course in courses[cancelled_count:] if len(course.sections) >= 3]
        self.replacements: dict[Course, Course] = {}
        for index, course in enumerate(self.rng.sample(courses[:cancelled_count], cancelled_count)):
            is_internal = index % 2 == 0
            replacement = next(
                (candidate for candidate in candidates if (candidate.department is course.department) == is_internal),
                candidates[0],
            )
            candidates.remove(replacement)
            replacement.capacity += course.capacity
            replacement.department.quota += course.capacity
            self.replacements[course] = replacement
        self.model.limits = self.catalog.list_limits()

    def start_action(self, time_us: int) -> Action:
        yield self.sample_single_request()

    def sample_single_request(self) -> Request:
        department = self.sample_department()
        selector = self.rng.random()
        if selector < 0.1:
            return "get_schedule", (self.sampler.sample_member(department),)
        if selector < 0.2:
            return "get_seats", (self.sampler.sample_section(department),)
        return self.sample_background_write(department)

    def generate_requests(self, rate: float, seconds: float, warmup_seconds: float) -> Iterator[TimedRequest]:
        """Add the jobs to a constant rate of single requests. A job resumes where its previous run ended."""
        cancellation, nonpayment = self.cancel_courses(), self.drop_unpaid_students()
        jobs = (cancellation, cancellation, nonpayment)
        job_arrivals = (
            (start_us + math.floor(index * 1e6 / rate), jobs[start_us // PERIOD_US % len(jobs)])
            for start_us in range(JOB_OFFSET_US, round(seconds * 1e6), PERIOD_US)
            for index in range(round(min(JOB_SHARE * PERIOD_US, seconds * 1e6 - start_us) * rate / 1e6))
        )
        other_arrivals = (
            (time_us, None) for time_us in self.generate_arrivals(rate * (1 - JOB_SHARE), seconds, warmup_seconds)
        )
        for time_us, job in merge(job_arrivals, other_arrivals, key=lambda arrival: arrival[0]):
            # A single request replaces that of a job that has finished.
            request = None if job is None else next(job, None)
            yield time_us, request or self.sample_single_request()

    def cancel_courses(self) -> Iterator[Request]:
        for course, replacement in self.replacements.items():
            for section in course.sections:
                yield "get_roster", (section,)
            enrollments = self.list_enrollments(course)
            added_seat_count = math.ceil(1.25 * len(enrollments) / len(replacement.sections))
            for section in replacement.sections:
                yield "set_capacity", (section, self.model.limits[section.counter_index] + added_seat_count)
            for student, _ in enrollments:
                if replacement.department not in self.model.states[student.index].departments:
                    yield "join_department", (student, replacement.department)
            for student, source in enrollments:
                yield self.create_move(student, source, replacement)
            for section in course.sections:
                # Students who enrolled during the job are moved before the section is closed.
                for student, source in self.list_enrollments(course):
                    if source is section:
                        yield self.create_move(student, source, replacement)
                yield "set_capacity", (section, 0)

    def list_enrollments(self, course: Course) -> list[tuple[Student, Section]]:
        """Return the current enrollments of course, sorted by section id and student id."""
        enrollments = dict.fromkeys(
            (student, section)
            for student, section in self.sampler.enrollments[course.department]
            if section.course is course and section in self.model.states[student.index].sections
        )
        return sorted(enrollments, key=lambda enrollment: (enrollment[1].id, enrollment[0].id))

    def create_move(self, student: Student, source: Section, replacement: Course) -> Request:
        """Return a swap to the first section of replacement that admits student, or a drop if none does."""
        for target in replacement.sections:
            if self.model.find_reason("swap", (student, source, target)) is None:
                return "swap", (student, source, target)
        return "drop", (student, source)

    def drop_unpaid_students(self) -> Iterator[Request]:
        """Drop every section of the selected students, in the order of the student ids."""
        for student in self.catalog.students.values():
            if self.rng.random() < UNPAID_STUDENT_SHARE:
                for section in self.model.states[student.index].sections:
                    yield "drop", (student, section)
