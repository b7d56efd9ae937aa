"""The `real-shape` workload: a real university's courses, with its uneven departments and with long ids."""

import random
import uuid
from pathlib import Path

from registration.catalog import Catalog, Course, Department, Section, Student
from registration.files import COURSE_HEADER, DEPARTMENT_HEADER, SECTION_HEADER, read_rows

from .traffic import Traffic, count_students, sample_memberships

SOURCE_DIRECTORY = Path(__file__).resolve().parent / "rpi-fall-2025"
SOURCE_STUDENT_COUNT = 7_500
MAX_CREDITS = 21
# Added to each section's demand, so that a department without any still has a section to sample.
BASE_DEMAND = 0.01


def create_real_shape_traffic(seed: int, scale: float) -> Traffic:
    """The departments stay, and each course is repeated with its sections once for each 7,500 students."""
    rng = random.Random(seed)
    student_count = count_students(scale)
    copy_count = max(1, round(student_count / SOURCE_STUDENT_COUNT))
    departments = {
        code: Department(f"academic-department-2025-fall-{code}", name, int(quota) * copy_count)
        for code, name, quota in read_rows(SOURCE_DIRECTORY / "departments.csv", DEPARTMENT_HEADER)
    }
    courses = {
        (code, copy): Course(
            f"course-2025-fall-{code}-{copy:04d}", departments[department], title, int(credits), int(capacity)
        )
        for code, department, title, credits, capacity in read_rows(SOURCE_DIRECTORY / "courses.csv", COURSE_HEADER)
        for copy in range(copy_count)
    }
    section_weights: dict[Section, float] = {}
    demands = dict.fromkeys(departments.values(), 0.0)
    for number, code, capacity, days, start_time, end_time, demand in read_rows(
        SOURCE_DIRECTORY / "sections.csv", SECTION_HEADER + ",demand"
    ):
        for copy in range(copy_count):
            section = Section(
                f"2025-fall-{code}-{copy:04d}-{number}", courses[code, copy], int(capacity), days, start_time, end_time
            )
            section_weights[section] = int(demand) + BASE_DEMAND
            demands[section.course.department] += section_weights[section]
    total_demand = sum(demands.values())
    shares = {department: demand / total_demand for department, demand in demands.items()}
    students = [
        Student(str(uuid.UUID(int=rng.getrandbits(128), version=4)), MAX_CREDITS, memberships)
        for memberships in sample_memberships(student_count, shares, (4, 6), rng)
    ]
    catalog = Catalog(list(departments.values()), list(courses.values()), list(section_weights), students)
    return Traffic(catalog, shares, section_weights, rng)
