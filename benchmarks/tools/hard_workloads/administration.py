"""Audits, ownership changes and capacity changes during the peak."""

from registration.catalog import Department, Student

from .base import Action, Workload
from .catalog_builder import CatalogShape

BULK_PERIOD_US = 10_000_000
BULK_DURATION_US = 300_000


class Administration(Workload):
    shape = CatalogShape(hot_shares=(0.35,), title_format='Théorie, "practice" and law {}')

    def prepare_state(self) -> None:
        self.students = list(self.catalog.students.values())

    def start_action(self, time_us: int) -> Action:
        rng = self.rng
        department = self.sample_department()
        selector = rng.random()
        if (time_us + BULK_PERIOD_US // 2) % BULK_PERIOD_US < BULK_DURATION_US and rng.random() < 0.5:
            yield from self.join_and_enroll(self.departments[1])
        elif selector < 0.005:
            yield "audit_department", (department,)
        elif selector < 0.015:
            yield "get_roster", (self.sampler.sample_section(department),)
        elif selector < 0.035:
            yield from self.change_capacity(department)
        elif selector < 0.075:
            yield from self.join_and_enroll(department)
        elif selector < 0.115:
            yield from self.drop_and_leave(self.sampler.sample_member(department), department)
        elif selector < 0.117:
            section = self.sampler.sample_section(department)
            yield rng.choice(
                [
                    ("enroll", ("0000000000", section)),
                    ("audit_department", (department.id.lower(),)),
                    ("swap", (rng.choice(self.students), section, "0")),
                ]
            )
        else:
            yield self.sample_background_write(department)

    def change_capacity(self, department: Department) -> Action:
        """Set the capacity near the current enrollment, concurrently with an enroll, and then restore it."""
        section = self.sampler.sample_section(department)
        capacity = max(0, self.model.counts[section.counter_index] + self.rng.choice((-1, 0, 0, 1, 1, 25)))
        yield "set_capacity", (section, capacity)
        yield "enroll", (self.sample_eligible_student(section), section)
        yield self.rng.randrange(1_000, 200_000)
        yield "get_seats", (section,)
        yield "set_capacity", (section, max(section.capacity, self.model.counts[section.counter_index]))

    def join_and_enroll(self, department: Department) -> Action:
        for _ in range(4):
            student = self.rng.choice(self.students)
            if department not in self.model.states[student.index].departments:
                self.sampler.members[department].append(student)
                break
        yield "join_department", (student, department)
        yield self.rng.randrange(30_000)
        yield "enroll", (student, self.sampler.sample_section(department))

    def drop_and_leave(self, student: Student, department: Department) -> Action:
        """Leave the department, in some cases without the drops or concurrently with an enroll in it."""
        if self.rng.random() < 0.9:
            for section in self.model.states[student.index].sections:
                if section.course.department is department:
                    yield "drop", (student, section)
            yield self.rng.randrange(30_000)
        yield "leave_department", (student, department)
        if self.rng.random() < 0.2:
            yield "enroll", (student, self.sampler.sample_section(department))
