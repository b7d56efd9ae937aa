"""Runs all checks, in three stages whose tasks share a pool of processes: by block, by student and by department."""

import multiprocessing
import os
from array import array
from collections.abc import Callable
from concurrent.futures import Executor, Future, ProcessPoolExecutor
from pathlib import Path
from typing import Any, ClassVar

from registration.catalog import Catalog
from registration.files import read_catalog

from .block_stage import PARTITION_COUNT, ParsedBlock, compute_partition, parse_block, read_blocks
from .department_stage import check_department
from .export_checks import check_export
from .index_checks import check_indexes, check_trace, hash_trace
from .student_stage import CheckedPartition, check_partition
from .violations import Violations

MAX_WORKER_COUNT = 24
HISTORY_BYTES_PER_WORKER = 4 << 20


class WorkerState:
    catalog: ClassVar[Catalog]


def set_worker_catalog(catalog: Catalog) -> None:
    WorkerState.catalog = catalog


def call_with_catalog(function: Callable[..., Any], *arguments: Any) -> Any:
    return function(WorkerState.catalog, *arguments)


def run_checks(
    catalog_directory: Path, history_path: Path, export_directory: Path, trace_path: Path | None = None
) -> tuple[int, Violations]:
    """Return the number of records, and the violations."""
    violations = Violations()
    catalog = read_catalog(catalog_directory)
    worker_count = min(
        os.cpu_count() or 1,
        MAX_WORKER_COUNT,
        catalog.compute_max_fork_count(),
        1 + history_path.stat().st_size // HISTORY_BYTES_PER_WORKER,
    )
    # Forked workers inherit the catalog and the key of hash().
    with ProcessPoolExecutor(worker_count, multiprocessing.get_context("fork"), set_worker_catalog, (catalog,)) as pool:
        trace_hashes = None if trace_path is None else pool.submit(hash_trace, trace_path)
        blocks = [task.result() for task in [pool.submit(parse_block, *block) for block in read_blocks(history_path)]]
        partition_tasks = submit_partitions(pool, catalog, blocks)
        indexes, request_hashes = array("q"), array("q")
        for block in blocks:
            violations.add_violations(block.violations)
            indexes += block.indexes
            request_hashes += block.request_hashes
        check_indexes(indexes, violations)
        partitions = [task.result() for task in partition_tasks]
        department_tasks = submit_departments(pool, catalog, partitions)
        if trace_hashes is not None:
            check_trace(indexes, request_hashes, trace_hashes.result(), violations)
        final_limits: dict[int, list[int]] = {}
        for task in department_tasks:
            department_limits, department_violations = task.result()
            final_limits |= department_limits
            violations.add_violations(department_violations)
    for partition in partitions:
        violations.add_violations(partition.violations)
    check_export(
        catalog,
        export_directory,
        [row for partition in partitions for row in partition.student_rows],
        [final_limits[index] for index in range(len(catalog.counter_owners))],
        {key: event for partition in partitions for key, event in partition.refused_by_id.items()},
        violations,
    )
    return len(indexes), violations


def submit_partitions(pool: Executor, catalog: Catalog, blocks: list[ParsedBlock]) -> list[Future[CheckedPartition]]:
    student_ids: list[list[str]] = [[] for _ in range(PARTITION_COUNT)]
    for student_id in catalog.students:
        student_ids[compute_partition(student_id)].append(student_id)
    roster_section_ids = {section_id for block in blocks for section_id in block.roster_section_ids}
    return [
        pool.submit(
            call_with_catalog, check_partition, ids, [block.partitions[index] for block in blocks], roster_section_ids
        )
        for index, ids in enumerate(student_ids)
    ]


def submit_departments(
    pool: Executor, catalog: Catalog, partitions: list[CheckedPartition]
) -> list[Future[tuple[dict[int, list[int]], Violations]]]:
    values = list(zip(catalog.count_initial_enrollments(), catalog.list_limits()))
    initial_values = {
        department.id: {department.counter_index: values[department.counter_index]}
        for department in catalog.departments.values()
    }
    for course in catalog.courses.values():
        for index in (course.counter_index, *(section.counter_index for section in course.sections)):
            initial_values[course.department.id][index] = values[index]
    parts = {key: [partition.department_parts[key] for partition in partitions] for key in catalog.departments}
    # The largest department is the longest task, so it starts first.
    return [
        pool.submit(call_with_catalog, check_department, initial_values[key], parts[key])
        for key in sorted(parts, key=lambda key: -sum(map(len, parts[key])))
    ]
