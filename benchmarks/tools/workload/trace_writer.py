"""Writing of a catalog and its trace.

The trace of a Traffic is the merge of independent Poisson processes, one for each group of students.
Groups share only the enrollment counters. Before each round, each group is allowed an equal part of every counter's
free seats. So a request that is sampled to commit almost always does in the merged trace.
"""

import math
import multiprocessing
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, TextIO

from registration.files import TRACE_HEADER, format_trace_row, write_catalog

from .request_sampler import RequestSampler
from .student_group import Round, initialize_group, sample_round
from .traffic import TimedRequest, Traffic

# The groups depend on the catalog alone, so that a seed gives the same trace on every machine.
MIN_GROUP_SIZE = 25_000
MAX_GROUP_COUNT = 16
REQUESTS_PER_STUDENT_AND_ROUND = 0.2


def write_workload(
    traffic: Traffic, rate: float, start_seconds: float, end_seconds: float, output_directory: Path
) -> dict[str, Any]:
    """Write catalog/ and trace.csv, and return statistics of the rows with time_us >= 0."""
    outcomes: Counter[tuple[str, str | None]] = Counter()
    total_row_count = 0
    with create_workload_files(traffic.sampler, output_directory) as file:
        for rounds in sample_rounds(traffic, rate, start_seconds, end_seconds):
            times_us: list[int] = []
            lines: list[str] = []
            for group_round in rounds:
                times_us += group_round.times_us
                lines += group_round.lines
                outcomes.update(group_round.outcomes)
            file.write("".join([lines[index] for index in sorted(range(len(lines)), key=times_us.__getitem__)]))
            total_row_count += len(lines)
    return summarize_outcomes(outcomes, total_row_count)


def write_serial_workload(
    sampler: RequestSampler, requests: Iterable[TimedRequest], output_directory: Path
) -> dict[str, Any]:
    """Like write_workload, in one process. Each of requests is executed on sampler before the next is sampled.

    requests must be sorted by time. A str argument is an id that is not in the catalog.
    """
    outcomes: Counter[tuple[str, str | None]] = Counter()
    total_row_count = 0
    with create_workload_files(sampler, output_directory) as file:
        for time_us, (operation, arguments) in requests:
            reason = "NOT_FOUND" if str in map(type, arguments) else sampler.execute_request(operation, arguments)
            values = [str(getattr(argument, "id", argument)) for argument in arguments]
            file.write(format_trace_row(time_us, operation, values))
            total_row_count += 1
            if time_us >= 0:
                outcomes[operation, reason] += 1
    return summarize_outcomes(outcomes, total_row_count)


@contextmanager
def create_workload_files(sampler: RequestSampler, output_directory: Path) -> Iterator[TextIO]:
    """Write catalog/, and yield trace.csv, positioned after its header."""
    write_catalog(sampler.catalog, output_directory / "catalog")
    with open(output_directory / "trace.csv", "w", encoding="utf-8", newline="") as file:
        file.write(TRACE_HEADER + "\n")
        yield file


def sample_rounds(traffic: Traffic, rate: float, start_seconds: float, end_seconds: float) -> Iterator[list[Round]]:
    """Yield every group's requests for consecutive intervals. The next round runs while the caller has one."""
    model = traffic.sampler.model
    student_count = len(traffic.sampler.catalog.students)
    group_count = max(1, min(MAX_GROUP_COUNT, student_count // MIN_GROUP_SIZE, model.catalog.compute_max_fork_count()))
    round_seconds = REQUESTS_PER_STUDENT_AND_ROUND * student_count / rate
    round_count = math.ceil((end_seconds - start_seconds) / round_seconds)
    boundaries = [min(end_seconds, start_seconds + index * round_seconds) for index in range(round_count + 1)]
    counts = model.counts.copy()
    changed_indexes: Iterable[int] = range(len(counts))
    rounds: list[Round] = []
    with ExitStack() as stack:
        context = multiprocessing.get_context("fork")
        groups = [
            stack.enter_context(ProcessPoolExecutor(1, context, initialize_group, (traffic, index, group_count)))
            for index in range(group_count)
        ]
        for interval in zip(boundaries, boundaries[1:]):
            free_seats = {index: model.limits[index] - counts[index] for index in changed_indexes}
            tasks = [group.submit(sample_round, free_seats, group_count, rate, *interval) for group in groups]
            yield rounds
            rounds = [task.result() for task in tasks]
            for group_round in rounds:
                for index, change in group_round.count_changes.items():
                    counts[index] += change
            changed_indexes = set().union(*(group_round.count_changes for group_round in rounds))
    yield rounds


def summarize_outcomes(outcomes: Counter[tuple[str, str | None]], total_row_count: int) -> dict[str, Any]:
    row_count = outcomes.total()
    operations: Counter[str] = Counter()
    reasons: Counter[str] = Counter()
    for (operation, reason), count in outcomes.items():
        operations[operation] += count
        if reason is not None:
            reasons[reason] += count
    return {
        "row_count": row_count,
        "warmup_row_count": total_row_count - row_count,
        "expected_commit_share": round(1 - reasons.total() / max(1, row_count), 4),
        "operation_shares": {name: round(count / row_count, 4) for name, count in operations.most_common()},
        "rejection_counts": dict(reasons.most_common()),
    }
