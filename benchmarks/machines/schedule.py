"""Division of a trace among senders, at the rates of a list of steps."""

import itertools
import random
from collections.abc import Iterator
from pathlib import Path

Steps = list[tuple[float, float]]


def parse_steps(text: str) -> Steps:
    """Return requests per second and seconds. '20:5,200:30' is 20,000/s for 5 s, and then 200,000/s for 30 s."""
    return [(float(rate) * 1000, float(seconds)) for rate, seconds in (step.split(":") for step in text.split(","))]


def generate_arrival_times_us(steps: Steps, rng: random.Random) -> Iterator[int]:
    end_us = 0.0
    for rate, seconds in steps:
        time_us, end_us = end_us, end_us + seconds * 1e6
        while (time_us := time_us + rng.expovariate(rate / 1e6)) < end_us:
            yield int(time_us)


def write_sender_trace(
    source_file: Path, first_row: int, steps: Steps, share: tuple[int, int], target_file: Path
) -> int:
    """Give the rows from first_row on Poisson arrival times, write one sender's, and return the next unused row.

    share is the sender's index and the sender count. All of a student's requests go to one sender, and so use one
    clock. The first argument of each row must be a letter and a number.
    """
    sender_index, sender_count = share
    row = first_row
    with open(source_file, "rb") as source, open(target_file, "wb") as target:
        target.write(next(source))
        lines = itertools.islice(source, first_row, None)
        for time_us in generate_arrival_times_us(steps, random.Random(first_row)):
            line = next(lines, None)
            if line is None:
                raise ValueError(f"{source_file} has only {row} rows, too few for steps {steps} from row {first_row}")
            row += 1
            _, operation, first_argument, remainder = line.split(b",", 3)
            if int(first_argument[1:]) % sender_count == sender_index:
                target.write(b"%d,%b,%b,%b" % (time_us, operation, first_argument, remainder))
    return row
