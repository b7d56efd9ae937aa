"""Decoding of the sampled events from OTLP batches. The field numbers are those of opentelemetry/proto/trace/v1."""

import base64
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

FIXED_SIZES = {1: 8, 5: 4}  # By wire type.
TRACE_ID, PARENT_ID, NAME, START_NS, END_NS = 1, 4, 5, 7, 8


@dataclass
class TracedEvent:
    method: str = ""
    start_time: float = 0
    duration_ms: float = 0
    phases_ms: Counter[str] = field(default_factory=Counter)


def read_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while data[offset] & 0x80:
        value |= (data[offset] & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
    return value | data[offset] << shift, offset + 1


def read_fields(data: bytes) -> Iterator[tuple[int, bytes]]:
    """Yield the number and bytes of each field that is not a varint."""
    offset = 0
    while offset < len(data):
        tag, offset = read_varint(data, offset)
        size = FIXED_SIZES.get(tag & 7)
        if size is None:
            size, offset = read_varint(data, offset)
        if tag & 7:
            yield tag >> 3, data[offset : offset + size]
            offset += size


def decode_events(batches: list[str]) -> list[TracedEvent]:
    messages = [base64.b64decode(batch) for batch in batches]
    for number in (1, 2, 2):  # resource_spans, scope_spans and spans.
        messages = [value for message in messages for key, value in read_fields(message) if key == number]
    events: defaultdict[bytes, TracedEvent] = defaultdict(TracedEvent)
    for span in (dict(read_fields(message)) for message in messages):
        start_ns, end_ns = (int.from_bytes(span[key], "little") for key in (START_NS, END_NS))
        event, duration_ms = events[span[TRACE_ID]], (end_ns - start_ns) / 1e6
        if span.get(PARENT_ID):
            event.phases_ms[span[NAME].decode()] += duration_ms
        else:
            event.method, event.start_time, event.duration_ms = span[NAME].decode(), start_ns / 1e9, duration_ms
    return [event for event in events.values() if event.method]
