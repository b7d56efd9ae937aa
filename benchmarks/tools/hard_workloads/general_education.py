"""A department that owns every student, with rosters of thousands that are read while they grow."""

import math

from registration.catalog import Course, Section, Student

from .base import Action, Workload
from .catalog_builder import CatalogBuilder, CatalogShape

LECTURE_COURSE_COUNT = 24
LECTURE_SECTION_COUNT = 4  # Per course.
TRAINING_INITIAL_SHARE = 0.15  # The share of the students that are in the training section before the first request.
TRAINING_READ_INTERVAL_US = 1_000_000


class GeneralEducationBuilder(CatalogBuilder):
    """The first department has every student, and only lecture courses and a training course with one section."""

    def create_students(self, count: int) -> list[Student]:
        students = super().create_students(count)
        for student in students:
            if self.departments[0] not in student.departments:
                student.departments += (self.departments[0],)
        return students

    def create_courses(self, count: int, student_count: int) -> list[Course]:
        department = self.departments[0]
        courses = [
            course for course in super().create_courses(count, student_count) if course.department is not department
        ]
        self.section_weights = {
            section: weight
            for section, weight in self.section_weights.items()
            if section.course.department is not department
        }
        department.quota = student_count
        weights = [self.rng.lognormvariate(0, 0.4) for _ in range(LECTURE_COURSE_COUNT)]
        for number, weight in enumerate(weights, 101):
            courses.append(Course(f"{department.id}-{number}", department, f"Core lecture {number}", 3, 0))
            share = self.shares[0] * weight / math.fsum(weights)
            self.create_sections(
                courses[-1], share, LECTURE_SECTION_COUNT, self.shape.seats_per_student * student_count * share
            )
        courses.append(Course(f"{department.id}-TRAINING", department, "Academic integrity", 0, student_count))
        self.section_weights[Section("", courses[-1], student_count, "", "", "")] = 0.0
        return courses


class GeneralEducation(Workload):
    shape = CatalogShape(hot_shares=(0.4,), membership_counts=(1, 2, 2, 3), unscheduled_share=0.4)
    builder_class = GeneralEducationBuilder

    def prepare_state(self) -> None:
        department = self.departments[0]
        self.training_section = self.catalog.courses[f"{department.id}-TRAINING"].sections[0]
        self.lecture_sections = [
            section
            for section in self.catalog.sections.values()
            if section.course.department is department and section is not self.training_section
        ]
        # The training section bypasses the sampler, so that background swaps and drops do not select it.
        for student in self.catalog.students.values():
            if self.rng.random() < TRAINING_INITIAL_SHARE:
                self.model.apply_request("enroll", (student, self.training_section))
        self.sampler.save_initial_enrollments()
        self.training_read_interval: int | None = None

    def start_action(self, time_us: int) -> Action:
        rng, sampler = self.rng, self.sampler
        selector = rng.random()
        if time_us // TRAINING_READ_INTERVAL_US != self.training_read_interval:
            self.training_read_interval = time_us // TRAINING_READ_INTERVAL_US
            yield "get_roster", (self.training_section,)
        elif selector < 0.0025:
            yield "get_roster", (rng.choice(self.lecture_sections),)
        elif selector < 0.01:
            yield "get_roster", (sampler.sample_section(rng.choice(self.departments[1:])),)
        elif selector < 0.06:
            yield "enroll", (self.sample_eligible_student(self.training_section), self.training_section)
        elif selector < 0.26:
            yield sampler.sample_enroll(self.departments[0]) or self.sample_background_write(self.departments[0])
        elif selector < 0.31:
            yield "get_seats", (rng.choice(self.lecture_sections),)
        elif selector < 0.36:
            yield "get_schedule", (sampler.sample_member(self.departments[0]),)
        else:
            yield self.sample_background_write(self.sample_department())
