#!/usr/bin/env python3
"""Usage: histories.py STATE_FILE HISTORY_DIRECTORY WORKLOAD_DIRECTORY RESULTS_DIRECTORY

Merges the senders' histories on the controller's clock, writes each second's latency histograms, and runs the checker.
"""

import csv
import json
import math
import re
import shutil
import subprocess
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

BUCKETS_PER_DOUBLING = 32
VERSIONS_FILE = "backup-versions.json"
RECORD_PATTERN = re.compile(
    rb'\{"index":(\d+)(,"operation":"(\w+)","args":\[(.*?)\]),"scheduled_us":(\d+),"sent_us":(\d+),'
    rb'"completed_us":(\d+)(,"outcome":"(\w+)".*)',
    re.DOTALL,
)


def read_departments(catalog_directory: Path) -> dict[bytes, str]:
    """Return each section's department, by the section's id in JSON."""
    with open(catalog_directory / "courses.csv") as courses, open(catalog_directory / "sections.csv") as sections:
        departments = {row["course_id"]: row["department_id"] for row in csv.DictReader(courses)}
        return {f'"{row["section_id"]}"'.encode(): departments[row["course_id"]] for row in csv.DictReader(sections)}


def find_hot_sections(workload_directory: Path) -> set[bytes]:
    departments = read_departments(workload_directory / "catalog")
    with open(workload_directory / "trace.csv", "rb") as trace:
        counts = Counter(departments.get(b'"%b"' % line.split(b",")[3]) for line in trace.readlines(4 << 20))
    del counts[None]
    hot_department = counts.most_common(1)[0][0]
    return {section for section, department in departments.items() if department == hot_department}


def count_lines(history_file: Path) -> int:
    subprocess.run(["zstd", "-dqf", "--rm", f"{history_file}.zst"], check=True)
    with open(history_file, "rb") as history:
        return sum(block.count(b"\n") for block in iter(lambda: history.read(1 << 20), b""))


def convert_history(file: Path, first_index: int, load_us: int, shift_us: int, hot_sections: set[bytes]) -> Counter:
    """Renumber and shift the records into a file with the suffix .part, and return their counts.

    load_us is the time of the history's zero since the load's start, and shift_us since the first load's.
    """
    counts: Counter = Counter()
    with open(file, "rb") as history, open(f"{file}.part", "wb") as part:
        for line in history:
            index, request, operation, arguments, *times, tail, outcome = RECORD_PATTERN.match(line).groups()
            scheduled_us, sent_us, completed_us = map(int, times)
            shifted = (scheduled_us + shift_us, sent_us + shift_us, completed_us + shift_us)
            record = (first_index + int(index), request, *shifted, tail)
            part.write(b'{"index":%d%b,"scheduled_us":%d,"sent_us":%d,"completed_us":%d%b' % record)
            second = (scheduled_us + load_us) // 10**6
            is_hot = not hot_sections.isdisjoint(arguments.split(b","))
            kind = "read" if operation.startswith(b"get_") else "hot" if is_hot else "other"
            counts[kind, second, int(math.log2(completed_us - scheduled_us + 1) * BUCKETS_PER_DOUBLING)] += 1
            counts["outcome", second, outcome] += 1
            if sent_us - scheduled_us > 5000:
                counts["outcome", second, b"sent late"] += 1
            if outcome == b"refused":
                counts["reason", second, re.sub(rb"\d+", b"N", tail[31:130]).strip(b'"}\n')] += 1
            elif outcome != b"unknown":
                counts["outcome", (completed_us + load_us) // 10**6, b"answered"] += 1
    file.unlink()
    return counts


def save_acknowledged_versions(history_file: Path, end_us: float, versions_file: Path) -> None:
    """Write each student's highest version that a write had returned by end_us."""
    versions: Counter[str] = Counter()
    with open(history_file, "rb") as history:
        for record in (json.loads(line) for line in history if b'"get_' not in line):
            if record["outcome"] == "committed" and record["completed_us"] < end_us:
                versions[record["args"][0]] = max(versions[record["args"][0]], record["result"]["version"])
    versions_file.write_text(json.dumps(versions))


def check_restored_state(versions_file: Path, workload_directory: Path, export_directory: Path) -> None:
    """The state must be consistent, and have every write that was acknowledged before the backup."""
    versions = Counter(json.loads(versions_file.read_text()))
    write_count = versions.total()
    with open(export_directory / "students.csv") as students:
        versions -= Counter({row["student_id"]: int(row["version"]) for row in csv.DictReader(students)})
    print(
        f"{'FAIL' if versions else 'PASS'}: {versions.total()} of {write_count} acknowledged writes are missing",
        flush=True,
    )
    program = workload_directory.parent / "programs/bin/registration"
    subprocess.run([program, "check", workload_directory / "catalog", export_directory])


def main() -> None:
    state_file, directory, workload_directory, results_directory = map(Path, sys.argv[1:])
    state = json.loads(state_file.read_text())
    hot_sections = find_hot_sections(workload_directory)
    parts = [
        (label, directory / f"{label}.{index}.history", load["start_time"], sender["zero_time"])
        for label, load in state["loads"].items()
        for index, sender in zip(state["senders"], load["senders"])
    ]
    origin_time = min((load["start_time"] for load in state["loads"].values()), default=0) - 1
    counts_by_label: dict[str, Counter] = {label: Counter() for label in state["loads"]}
    with ProcessPoolExecutor() as pool:
        first_index, tasks = 0, []
        line_counts = list(pool.map(count_lines, [file for _, file, _, _ in parts]))
        for (label, file, start_time, zero_time), line_count in zip(parts, line_counts):
            offsets_us = (max(0, round((zero_time - time) * 1e6)) for time in (start_time, origin_time))
            tasks.append((label, pool.submit(convert_history, file, first_index, *offsets_us, hot_sections)))
            first_index += line_count
        for label, task in tasks:
            counts_by_label[label].update(task.result())
    rows = {label: [[*key, count] for key, count in counts.items()] for label, counts in counts_by_label.items()}
    text = json.dumps(rows, default=bytes.decode).encode()
    subprocess.run(["zstd", "-qf", "-o", results_directory / "latencies.json.zst"], input=text, check=True)
    with open(directory / "history.jsonl", "wb") as history:
        for _, file, _, _ in parts:
            with open(f"{file}.part", "rb") as part:
                shutil.copyfileobj(part, history)
            Path(part.name).unlink()
    if (directory / "backup-times").exists():
        backup_time = json.loads((directory / "backup-times").read_text())[0]
        save_acknowledged_versions(Path(history.name), (backup_time - origin_time) * 1e6, directory / VERSIONS_FILE)
    if state["restore"]:
        check_restored_state(
            directory.parent / state["restore"] / VERSIONS_FILE, workload_directory, directory / "export"
        )
    elif (directory / "export").exists():
        checker = Path(__file__).resolve().parents[1] / "tools/check_history.py"
        subprocess.run([sys.executable, checker, workload_directory / "catalog", history.name, directory / "export"])
    Path(history.name).unlink()


if __name__ == "__main__":
    main()
