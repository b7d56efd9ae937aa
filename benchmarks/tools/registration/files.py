"""Reading and writing of catalogs and traces."""

import csv
import gzip
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import TextIO

from .catalog import Catalog, Course, Department, Section, Student

GZIP_MAGIC = b"\x1f\x8b"
TRACE_HEADER = "time_us,operation,arg1,arg2,arg3"
DEPARTMENT_HEADER = "department_id,name,quota"
COURSE_HEADER = "course_id,department_id,title,credits,capacity"
SECTION_HEADER = "section_id,course_id,capacity,days,start_time,end_time"
STUDENT_HEADER = "student_id,max_credits,department_ids"
ENROLLMENT_HEADER = "student_id,section_id"

TraceRow = tuple[int, str, list[str]]


def open_text(path: Path) -> TextIO:
    """Open a plain or gzipped UTF-8 file for reading."""
    with open(path, "rb") as file:
        is_gzipped = file.read(2) == GZIP_MAGIC
    if is_gzipped:
        return gzip.open(path, "rt", encoding="utf-8", newline="")
    return open(path, encoding="utf-8", newline="")


def read_rows(path: Path, header: str) -> Iterator[list[str]]:
    with open_text(path) as file:
        reader = csv.reader(file)
        csv.field_size_limit(2**31 - 1)  # The student_ids field of a large section exceeds the default limit.
        actual_header = ",".join(next(reader, []))
        if actual_header != header:
            raise ValueError(f"{path}: header is {actual_header!r}, expected {header!r}")
        yield from (row for row in reader if row)


def write_rows(path: Path, header: str, rows: Iterable[Sequence[object]]) -> None:
    with open(path, "w", encoding="utf-8", newline="") as file:
        file.write(header + "\n")
        csv.writer(file, lineterminator="\n").writerows(rows)


def read_trace(path: Path) -> Iterator[TraceRow]:
    """Yield (time_us, operation, non-empty arguments). The header row is optional."""
    with open_text(path) as file:
        for row in csv.reader(file):
            if row and row[0] != "time_us":
                yield int(row[0]), row[1], [argument for argument in row[2:] if argument]


def read_catalog(directory: Path) -> Catalog:
    departments = {
        row[0]: Department(row[0], row[1], int(row[2]))
        for row in read_rows(directory / "departments.csv", DEPARTMENT_HEADER)
    }
    courses = {
        row[0]: Course(row[0], departments[row[1]], row[2], int(row[3]), int(row[4]))
        for row in read_rows(directory / "courses.csv", COURSE_HEADER)
    }
    sections = {
        row[0]: Section(row[0], courses[row[1]], int(row[2]), row[3], row[4], row[5])
        for row in read_rows(directory / "sections.csv", SECTION_HEADER)
    }
    students = {
        row[0]: Student(row[0], int(row[1]), tuple(departments[department_id] for department_id in row[2].split()))
        for row in read_rows(directory / "students.csv", STUDENT_HEADER)
    }
    if (directory / "enrollments.csv").exists():
        for student_id, section_id in read_rows(directory / "enrollments.csv", ENROLLMENT_HEADER):
            students[student_id].initial_sections += (sections[section_id],)
    return Catalog([*departments.values()], [*courses.values()], [*sections.values()], [*students.values()])


def write_catalog(catalog: Catalog, directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    students = catalog.students.values()
    write_rows(
        directory / "departments.csv",
        DEPARTMENT_HEADER,
        ((department.id, department.name, department.quota) for department in catalog.departments.values()),
    )
    write_rows(
        directory / "courses.csv",
        COURSE_HEADER,
        (
            (course.id, course.department.id, course.title, course.credits, course.capacity)
            for course in catalog.courses.values()
        ),
    )
    write_rows(
        directory / "sections.csv",
        SECTION_HEADER,
        (
            (section.id, section.course.id, section.capacity, section.days, section.start_time, section.end_time)
            for section in catalog.sections.values()
        ),
    )
    write_rows(
        directory / "students.csv",
        STUDENT_HEADER,
        (
            (student.id, student.max_credits, " ".join(department.id for department in student.departments))
            for student in students
        ),
    )
    write_rows(
        directory / "enrollments.csv",
        ENROLLMENT_HEADER,
        ((student.id, section.id) for student in students for section in student.initial_sections),
    )


def format_trace_row(time_us: int, operation: str, values: list[str]) -> str:
    """Return a line of trace.csv. values are ids and integers, which need no quoting."""
    return f"{time_us},{operation},{','.join(values)}{',' * (3 - len(values))}\n"
