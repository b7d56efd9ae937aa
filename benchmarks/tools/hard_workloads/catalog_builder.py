"""Catalogs with the irregular shape of a real one: uneven departments, opaque ids and heavy-tailed sections."""

import math
import random
import string
from dataclasses import dataclass

from registration.catalog import Catalog, Course, Department, Section, Student, format_minutes
from workload.distributions import WeightedSampler, apportion_total, compute_zipf_weights

# (days, duration in minutes) and the weight of each pattern.
MEETING_PATTERNS = {("MR", 110): 25, ("TF", 110): 25, ("MWF", 50): 20, ("TR", 80): 15, ("W", 170): 12, ("SU", 180): 3}
START_MINUTES = (480, 540, 600, 600, 630, 660, 720, 720, 750, 840, 840, 900, 960, 1020, 1080, 1140)
COHORT_COUNT = 5


@dataclass(frozen=True)
class CatalogShape:
    hot_shares: tuple[float, ...] = (0.3,)  # Request shares of the first departments.
    department_exponent: float = 0.6  # Zipf exponent of the other departments' request shares.
    course_exponent: float = 1.0
    membership_counts: tuple[int, ...] = (1, 2, 2, 3, 3, 4)
    seats_per_student: float = 6.0
    initial_enrollments_per_student: float = 2.0
    unscheduled_share: float = 0.3
    has_online_courses: bool = False  # Adds to each department a last course with one section that admits everyone.
    title_format: str = "Topics {}"


class CatalogBuilder:
    def __init__(self, rng: random.Random, scale: float, shape: CatalogShape) -> None:
        self.rng = rng
        self.shape = shape
        self.meeting_sampler = WeightedSampler(list(MEETING_PATTERNS), list(MEETING_PATTERNS.values()), rng)
        self.departments = self.create_departments(max(8, round(60 * scale)))
        other_shares = compute_zipf_weights(len(self.departments) - len(shape.hot_shares), shape.department_exponent)
        self.shares = [*shape.hot_shares, *(share * (1 - sum(shape.hot_shares)) for share in other_shares)]
        self.department_sampler = WeightedSampler(self.departments, self.shares, rng)
        students = self.create_students(max(200, round(400_000 * scale)))
        self.section_weights: dict[Section, float] = {}
        courses = self.create_courses(round(9_000 * scale), len(students))
        sections = list(self.section_weights)
        for section, number in zip(sections, rng.sample(range(10_000, 10_000 + 30 * len(sections)), len(sections))):
            section.id = str(number)
        # Sorting by the random ids removes any relation between file order and popularity or ownership.
        sections.sort(key=lambda section: section.id)
        courses.sort(key=lambda course: course.id)
        self.catalog = Catalog(sorted(self.departments, key=lambda item: item.id), courses, sections, students)

    def create_departments(self, count: int) -> list[Department]:
        departments: dict[str, Department] = {}
        while len(departments) < count:
            code = "".join(self.rng.choices(string.ascii_uppercase, k=4))
            departments[code] = Department(code, self.shape.title_format.format(code), 0)
        return list(departments.values())

    def create_students(self, count: int) -> list[Student]:
        """Create students in id order. An id starts with the admission year, so a cohort is a contiguous id range."""
        students = []
        for index, number in enumerate(sorted(self.rng.sample(range(10**8), count))):
            memberships = [self.departments[index]] if index < len(self.departments) else []
            membership_count = self.rng.choice(self.shape.membership_counts)
            while len(memberships) < membership_count:
                department = self.department_sampler.sample_item()
                if department not in memberships:
                    memberships.append(department)
            student_id = f"{22 + index * COHORT_COUNT // count}{number:08d}"
            students.append(Student(student_id, self.rng.choice((12, 18, 18, 21, 21, 24)), tuple(memberships)))
        return students

    def create_courses(self, count: int, student_count: int) -> list[Course]:
        rng, shape = self.rng, self.shape
        course_shares: dict[Course, float] = {}
        size_weights = [math.sqrt(share) * rng.lognormvariate(0, 0.5) for share in self.shares]
        for department, share, size in zip(self.departments, self.shares, apportion_total(count, size_weights, 12)):
            numbers = rng.sample(range(1000, 10_000 + size), size)
            for number, weight in zip(numbers, compute_zipf_weights(size, shape.course_exponent)):
                credits = rng.choice((0, 1, 2, 3, 3, 3, 4, 4, 4))
                course = Course(f"{department.id}-{number}", department, shape.title_format.format(number), credits, 0)
                course_shares[course] = share * weight
        section_weights = [share**0.8 * rng.lognormvariate(0, 0.7) for share in course_shares.values()]
        section_counts = apportion_total(len(course_shares) * 10 // 3, section_weights, 1)
        for (course, share), section_count in zip(course_shares.items(), section_counts):
            self.create_sections(course, share, section_count, shape.seats_per_student * student_count * share)
        courses = list(course_shares)
        if shape.has_online_courses:
            for department in self.departments:
                courses.append(Course(f"{department.id}-ONLINE", department, "Online orientation", 0, student_count))
                self.section_weights[Section("", courses[-1], student_count, "", "", "")] = 0.0
                department.quota += student_count
        return courses

    def create_sections(self, course: Course, share: float, count: int, seat_count: float) -> None:
        rng = self.rng
        weights = [rng.lognormvariate(0, 0.6) for _ in range(count)]
        total_weight = math.fsum(weights)
        for index, weight in enumerate(weights):
            meeting = ("", "", "")
            if rng.random() >= self.shape.unscheduled_share:
                (days, duration), start = self.meeting_sampler.sample_item(), rng.choice(START_MINUTES)
                meeting = (days, format_minutes(start), format_minutes(start + duration))
            is_cancelled = index > 0 and rng.random() < 0.015
            capacity = 0 if is_cancelled else max(8, math.ceil(seat_count * weight / total_weight))
            self.section_weights[Section("", course, capacity, *meeting)] = share * weight / total_weight
            course.capacity += capacity
        course.department.quota += course.capacity
