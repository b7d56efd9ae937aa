"""A serial executor that records strictly serializable histories with overlapping intervals."""

import json
import random
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from . import rules
from .catalog import Catalog
from .export import EXPORT_HEADERS, build_export_rows, build_student_row
from .files import TraceRow, write_rows
from .model import Model
from .rules import Arguments

Record = dict[str, Any]


@dataclass(frozen=True)
class Timing:
    mean_delay_us: float = 2000  # Before and after the serialization point; 1% of the delays are 30 times longer.
    refused_share: float = 0.0
    unknown_share: float = 0.0


class ReferenceExecutor:
    def __init__(self, catalog: Catalog) -> None:
        self.catalog = catalog
        self.model = Model(catalog)
        self.rosters: list[set[str]] = [set() for _ in catalog.sections]
        for student in catalog.students.values():
            for section in student.initial_sections:
                self.rosters[section.counter_index].add(student.id)

    def run_trace(self, trace: Iterable[TraceRow], seed: int, timing: Timing) -> Iterator[Record]:
        """Yield the history records in serialization order."""
        rng = random.Random(seed)

        def sample_delay() -> int:
            return int(rng.expovariate(1) * timing.mean_delay_us * (30 if rng.random() < 0.01 else 1))

        pending = []
        for index, (scheduled_us, operation, values) in enumerate(trace):
            sent_us = scheduled_us + sample_delay() // 20
            pending.append((sent_us + sample_delay(), rng.random(), index, scheduled_us, sent_us, operation, values))
        pending.sort()
        for serialization_us, _, index, scheduled_us, sent_us, operation, values in pending:
            record: Record = {
                "index": index,
                "operation": operation,
                "args": values,
                "scheduled_us": scheduled_us,
                "sent_us": sent_us,
                "completed_us": serialization_us + sample_delay(),
            }
            if rng.random() < timing.refused_share:
                record.update(outcome="refused", reason="OVERLOADED")
            else:
                record.update(self.execute_request(operation, values))
            if rng.random() < timing.unknown_share:
                # The client can lose contact before the request takes effect.
                record.update(
                    outcome="unknown",
                    resolved=record["outcome"],
                    completed_us=rng.randint(sent_us, record["completed_us"]),
                )
            yield record

    def execute_request(self, operation: str, values: list[str]) -> Record:
        arguments = rules.resolve_arguments(self.catalog, operation, values)
        if arguments is None:
            return {"outcome": "rejected", "reason": "NOT_FOUND"}
        reason = self.model.find_reason(operation, arguments)
        if reason is not None:
            return {"outcome": "rejected", "reason": reason}
        self.model.apply_request(operation, arguments)
        source, target = rules.get_source_and_target(operation, arguments)
        if source is not None:
            self.rosters[source.counter_index].discard(arguments[0].id)
        if target is not None:
            self.rosters[target.counter_index].add(arguments[0].id)
        return {"outcome": "committed", "result": self.build_result(operation, arguments)}

    def build_result(self, operation: str, arguments: Arguments) -> Record:
        model, subject = self.model, arguments[0]
        if operation in rules.STUDENT_WRITES:
            return {"version": model.versions[subject.index]}
        if operation == "get_schedule":
            state = model.states[subject.index]
            return {
                "version": model.versions[subject.index],
                "sections": sorted(section.id for section in state.sections),
                "departments": sorted(department.id for department in state.departments),
            }
        if operation == "get_seats":
            return {"enrolled": model.counts[subject.counter_index], "capacity": model.limits[subject.counter_index]}
        if operation == "get_roster":
            return {"students": sorted(self.rosters[subject.counter_index])}
        if operation == "audit_department":
            return dict.fromkeys(("quota_used", "course_total", "section_total"), model.counts[subject.counter_index])
        return {}

    def write_export(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        model = self.model
        student_rows = list(map(build_student_row, self.catalog.students.values(), model.states, model.versions))
        for file_name, rows in build_export_rows(self.catalog, student_rows, model.limits).items():
            write_rows(directory / file_name, EXPORT_HEADERS[file_name], rows)


def write_history(path: Path, records: Iterable[Record]) -> None:
    with open(path, "w", encoding="utf-8") as file:
        file.writelines(json.dumps(record) + "\n" for record in records)
