"""The `opening` workload: a synthetic catalog with one hot department."""

import math
import random

from registration.catalog import Catalog, Course, Department, Section, Student, format_minutes

from .distributions import apportion_total, compute_zipf_weights
from .traffic import Traffic, count_students, sample_memberships

ZIPF_EXPONENT = 0.8
# 55% enrolls and 10% drops add 3.15 million enrollments in 35 s at 200,000 requests/s, or 8 per student.
SEATS_PER_STUDENT = 10
MEETINGS = (
    [("MWF", format_minutes(start), format_minutes(start + 50)) for start in range(8 * 60, 21 * 60, 60)]
    + [("TR", format_minutes(start), format_minutes(start + 75)) for start in range(8 * 60, 21 * 60, 90)]
    + [(day, format_minutes(start), format_minutes(start + 110)) for day, start in zip("MTWRF", range(540, 1140, 120))]
    + [("", "", "")] * 6
)


def create_opening_traffic(seed: int, scale: float, hot_share: float) -> Traffic:
    """The catalog depends on seed, scale and hot_share only, so one import serves every rate and duration."""
    rng = random.Random(seed)
    department_count = max(6, round(60 * scale))
    departments = [Department(f"d{index}", f"Department {index}", 0) for index in range(department_count)]
    shares = [hot_share] + [(1 - hot_share) / (department_count - 1)] * (department_count - 1)
    # The hot department's index is seeded, so that its id cannot be assumed.
    rng.shuffle(shares)
    shares_by_department = dict(zip(departments, shares))
    students = [
        Student(f"s{index}", rng.choice((24, 27, 30)), memberships)
        for index, memberships in enumerate(
            sample_memberships(count_students(scale), shares_by_department, (2, 4), rng)
        )
    ]
    courses, section_weights = create_courses(rng, scale, departments, shares, SEATS_PER_STUDENT * len(students))
    catalog = Catalog(departments, courses, list(section_weights), students)
    return Traffic(catalog, shares_by_department, section_weights, rng)


def create_courses(
    rng: random.Random, scale: float, departments: list[Department], shares: list[float], seat_count: int
) -> tuple[list[Course], dict[Section, float]]:
    """Create courses and sections with capacities proportional to their share of the requests."""
    courses: list[Course] = []
    course_shares: list[float] = []
    course_counts = apportion_total(round(9_000 * scale), [1.0] * len(departments), 20)
    for department, share, course_count in zip(departments, shares, course_counts):
        weights = compute_zipf_weights(course_count, ZIPF_EXPONENT)
        rng.shuffle(weights)
        for weight in weights:
            credits = rng.choice((1, 2, 3, 3, 3, 4))
            courses.append(Course(f"c{len(courses)}", department, f"Course {len(courses)}", credits, 0))
            course_shares.append(share * weight)
    section_counts = apportion_total(len(courses) * 10 // 3, [share**0.75 for share in course_shares], 1)
    section_weights: dict[Section, float] = {}
    for course, share, section_count in zip(courses, course_shares, section_counts):
        capacity = max(10, math.ceil(1.1 * seat_count * share / section_count))
        for _ in range(section_count):
            section = Section(f"x{len(section_weights)}", course, capacity, *rng.choice(MEETINGS))
            section_weights[section] = share / section_count
        course.capacity = math.ceil(0.97 * capacity * section_count)
        course.department.quota += math.ceil(0.95 * course.capacity)
    return courses, section_weights
