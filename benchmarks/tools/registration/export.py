"""The export format: the rows that describe a final state."""

from collections import defaultdict
from collections.abc import Sequence

from .catalog import Catalog, Student
from .rules import StudentState

EXPORT_HEADERS = {
    "students.csv": "student_id,version,department_ids,section_ids",
    "sections.csv": "section_id,capacity,enrolled,student_ids",
    "courses.csv": "course_id,enrolled",
    "departments.csv": "department_id,quota_used",
}


def build_student_row(student: Student, state: StudentState, version: int) -> list[str]:
    department_ids = " ".join(sorted(department.id for department in state.departments))
    section_ids = " ".join(sorted(section.id for section in state.sections))
    return [student.id, str(version), department_ids, section_ids]


def build_export_rows(
    catalog: Catalog, student_rows: list[list[str]], limits: Sequence[int]
) -> dict[str, list[list[str]]]:
    """Return the rows of each export file by file name. Lists are sorted."""
    rosters: defaultdict[str, list[str]] = defaultdict(list)
    for student_id, _, _, section_ids in student_rows:
        for section_id in section_ids.split():
            rosters[section_id].append(student_id)
    counts = [0] * len(catalog.counter_owners)
    for section_id, roster in rosters.items():
        for counter_index in catalog.sections[section_id].counter_indexes:
            counts[counter_index] += len(roster)
    return {
        "students.csv": student_rows,
        "sections.csv": [
            [section_id, str(limits[index]), str(counts[index]), " ".join(sorted(rosters[section_id]))]
            for index, section_id in enumerate(catalog.sections)
        ],
        "courses.csv": [[course.id, str(counts[course.counter_index])] for course in catalog.courses.values()],
        "departments.csv": [
            [department.id, str(counts[department.counter_index])] for department in catalog.departments.values()
        ],
    }
