"""Sampling of requests that commit in the model's current state."""

import random

from registration import rules
from registration.catalog import Catalog, Department, Section, Student
from registration.model import Model
from registration.rules import Arguments

from .distributions import WeightedSampler

Request = tuple[str, Arguments]
ATTEMPT_LIMIT = 24


class RequestSampler:
    """Each sample_* method that returns an optional request gives None after ATTEMPT_LIMIT failed attempts."""

    def __init__(self, catalog: Catalog, section_weights: dict[Section, float], rng: random.Random) -> None:
        self.catalog = catalog
        self.model = Model(catalog)
        self.rng = rng
        departments = catalog.departments.values()
        sections: dict[Department, list[Section]] = {department: [] for department in departments}
        for section in catalog.sections.values():
            sections[section.course.department].append(section)
        self.section_samplers = {
            department: WeightedSampler(items, [section_weights[section] for section in items], rng)
            for department, items in sections.items()
        }
        self.members: dict[Department, list[Student]] = {department: [] for department in departments}
        # Dropped enrollments stay in these lists until sample_enrollment selects them.
        self.enrollments: dict[Department, list[tuple[Student, Section]]] = {
            department: [] for department in departments
        }
        for student in catalog.students.values():
            for department in student.departments:
                self.members[department].append(student)
            for section in student.initial_sections:
                self.enrollments[section.course.department].append((student, section))

    def execute_request(self, operation: str, arguments: Arguments) -> str | None:
        """Execute the request on the model. Return its rejection reason, or None if it commits."""
        reason = self.model.find_reason(operation, arguments)
        if reason is None:
            self.model.apply_request(operation, arguments)
            target = rules.get_source_and_target(operation, arguments)[1]
            if target is not None:
                self.enrollments[target.course.department].append((arguments[0], target))
        return reason

    def save_initial_enrollments(self) -> None:
        """Store the model's current enrollments in the catalog as the state before the first request."""
        for student, state in zip(self.catalog.students.values(), self.model.states):
            student.initial_sections = state.sections
            self.model.versions[student.index] = 0

    def restrict_students(self, group_index: int, group_count: int) -> None:
        """Sample only the students whose index modulo group_count is group_index."""
        for department, members in self.members.items():
            members[:] = [student for student in members if student.index % group_count == group_index]
            enrollments = self.enrollments[department]
            enrollments[:] = [entry for entry in enrollments if entry[0].index % group_count == group_index]

    def sample_member(self, department: Department) -> Student:
        members = self.members[department]
        return members[int(self.rng.random() * len(members))]

    def sample_section(self, department: Department) -> Section:
        return self.section_samplers[department].sample_item()

    def sample_enrollment(self, department: Department) -> tuple[Student, Section] | None:
        enrollments = self.enrollments[department]
        while enrollments:
            index = int(self.rng.random() * len(enrollments))
            student, section = enrollments[index]
            if section in self.model.states[student.index].sections:
                return student, section
            enrollments[index] = enrollments[-1]
            enrollments.pop()
        return None

    def sample_read(self, department: Department) -> Request:
        if self.rng.random() < 0.5:
            return "get_schedule", (self.sample_member(department),)
        return "get_seats", (self.sample_section(department),)

    def sample_unchecked_enroll(self, department: Department) -> Request:
        """Return an enroll without evaluating the rules, so it may be rejected."""
        return "enroll", (self.sample_member(department), self.sample_section(department))

    def sample_enroll(self, department: Department) -> Request | None:
        for _ in range(ATTEMPT_LIMIT):
            arguments = (self.sample_member(department), self.sample_section(department))
            if self.model.find_reason("enroll", arguments) is None:
                return "enroll", arguments
        return None

    def sample_drop(self, department: Department) -> Request | None:
        enrollment = self.sample_enrollment(department)
        return None if enrollment is None else ("drop", enrollment)

    def sample_swap_within_course(self, department: Department) -> Request | None:
        for _ in range(ATTEMPT_LIMIT):
            enrollment = self.sample_enrollment(department)
            if enrollment is None:
                return None
            student, source = enrollment
            target = self.rng.choice(source.course.sections)
            if target is not source and self.model.find_reason("swap", (student, source, target)) is None:
                return "swap", (student, source, target)
        return None

    def sample_swap_within_department(self, department: Department) -> Request | None:
        for _ in range(ATTEMPT_LIMIT):
            enrollment = self.sample_enrollment(department)
            if enrollment is None:
                return None
            student, source = enrollment
            target = self.sample_section(department)
            if target.course is not source.course and self.model.find_reason("swap", (student, source, target)) is None:
                return "swap", (student, source, target)
        return None

    def sample_swap_across_departments(self, department: Department) -> Request | None:
        """Return a swap from another department into department."""
        for _ in range(ATTEMPT_LIMIT):
            student = self.sample_member(department)
            sections = self.model.states[student.index].sections
            sources = [section for section in sections if section.course.department is not department]
            if sources:
                arguments = (student, self.rng.choice(sources), self.sample_section(department))
                if self.model.find_reason("swap", arguments) is None:
                    return "swap", arguments
        return None
