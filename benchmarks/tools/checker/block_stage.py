"""The first stage: parses a block of the history's lines, and partitions its records by their first argument."""

import io
import marshal
from array import array
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from zlib import crc32

from registration.files import open_text

from .history import EventRow, parse_record
from .index_checks import hash_request
from .violations import Violations

BLOCK_CHARACTER_COUNT = 4 << 20
PARTITION_COUNT = 64


@dataclass
class ParsedBlock:
    partitions: list[bytes] = field(default_factory=list)  # Each is a marshalled list of EventRow.
    indexes: "array[int]" = field(default_factory=lambda: array("q"))
    request_hashes: "array[int]" = field(default_factory=lambda: array("q"))
    roster_section_ids: set[str] = field(default_factory=set)
    violations: Violations = field(default_factory=Violations)


def compute_partition(entity_id: Any) -> int:
    return crc32(str(entity_id).encode()) % PARTITION_COUNT


def read_blocks(path: Path) -> Iterator[tuple[int, str]]:
    """Yield blocks of whole lines, each with the number of its first line."""
    line_number = 1
    with open_text(path) as file:
        while text := file.read(BLOCK_CHARACTER_COUNT) + file.readline():
            yield line_number, text
            line_number += text.count("\n")


def parse_block(first_line_number: int, text: str) -> ParsedBlock:
    block = ParsedBlock()
    partitions: list[list[EventRow]] = [[] for _ in range(PARTITION_COUNT)]
    for line_number, line in enumerate(io.StringIO(text, newline=""), first_line_number):
        try:
            row, scheduled_us = parse_record(line)
            index, operation, values = row[:3]
            partitions[compute_partition(values[0])].append(row)
        except (LookupError, TypeError, ValueError) as error:
            if line.strip():
                block.violations.add_violation("malformed_record", f"line {line_number}: {error!r}: {line.strip()}")
            continue
        block.indexes.append(index)
        block.request_hashes.append(hash_request(scheduled_us, operation, values))
        if operation == "get_roster":
            block.roster_section_ids.add(str(values[0]))
    block.partitions = [marshal.dumps(rows) for rows in partitions]
    return block
