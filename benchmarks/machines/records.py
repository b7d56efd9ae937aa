"""Reading of the machines' results."""

import json
import subprocess
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

import numpy as np

from histories import BUCKETS_PER_DOUBLING

TICKS_PER_SECOND = 100
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
REQUEST_KINDS = ("read", "hot", "other")


def decompress(file: Path) -> bytes:
    return subprocess.run(["zstd", "-dc", file], capture_output=True, check=True).stdout


@dataclass
class Usage:
    """A machine's rates in an interval. CPU time is in cores, and a thread has user, system and core-wait time."""

    cpu: dict[str, float]
    tunnel: float
    process: float
    threads: dict[str, np.ndarray]
    packet_rate: float
    byte_rate: float
    round_trips_ms: list[float]
    rates: defaultdict[str, float]
    gauges: defaultdict[str, float]
    resident_bytes: int

    @property
    def busy(self) -> float:
        return sum(cores for state, cores in self.cpu.items() if state not in ("idle", "iowait", "steal"))

    @property
    def loops(self) -> list[np.ndarray]:
        return [times for name, times in self.threads.items() if name.startswith(("tenure-loop", "tenure-client"))]


class Machine:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.state = json.loads((directory / "state.json").read_text())
        file = directory / "samples.jsonl.zst"
        lines = decompress(file).split(b"\n")[:-1] if file.exists() else []
        self.samples = [json.loads(line) for line in lines if line.startswith(b"{") and line.endswith(b"}")]

    def measure_usage(self, start_time: float, end_time: float, interface: str) -> Usage | None:
        samples = [s for s in self.samples if start_time - 0.5 <= s["time"] <= end_time + 0.5 and "process" in s]
        # A restart resets the counters.
        if len(samples) < 2 or any(a["process"]["ticks"] > b["process"]["ticks"] for a, b in pairwise(samples)):
            return None
        first, last = samples[0], samples[-1]
        seconds = last["time"] - first["time"]

        def compute_cores(first_ticks, last_ticks):
            return (np.array(last_ticks) - first_ticks) / TICKS_PER_SECOND / seconds

        rates, gauges = defaultdict(float), defaultdict(float)
        scrapes = [sample for sample in samples if sample.get("metrics")]
        if len(scrapes) > 1:
            gauges.update(scrapes[-1]["metrics"])
            for name, value in gauges.items():
                change = value - scrapes[0]["metrics"].get(name, 0)
                rates[name.removesuffix("_total")] = change / (scrapes[-1]["time"] - scrapes[0]["time"])
        sent = (np.array(last["interfaces"][interface]) - first["interfaces"][interface]) / seconds
        first_threads = first["process"]["threads"]
        return Usage(
            dict(zip(CPU_STATES, compute_cores(first["cpu"], last["cpu"]))),
            compute_cores(first["tunnel_ticks"], last["tunnel_ticks"]),
            compute_cores(first["process"]["ticks"], last["process"]["ticks"]),
            {
                name: compute_cores(first_threads.get(name, 0), ticks)
                for name, ticks in last["process"]["threads"].items()
            },
            sent[1],
            sent[0],
            [round_trip for sample in samples[1:] for round_trip in sample["round_trips_ms"]],
            rates,
            gauges,
            last["process"]["resident_bytes"],
        )


class Latencies:
    """One load's counts. A latency is that of the answer, also for a refusal."""

    def __init__(self, rows: list[list]) -> None:
        self.counts: defaultdict[tuple[str, int], Counter] = defaultdict(Counter)
        for kind, second, key, count in rows:
            self.counts[kind, second][key] += count

    def sum_counts(self, seconds: range, *kinds: str) -> Counter:
        return sum((self.counts[kind, second] for kind in kinds for second in seconds), Counter())

    def compute_percentile_ms(self, seconds: range, rank: float, kinds: tuple[str, ...] = REQUEST_KINDS) -> float:
        counts = self.sum_counts(seconds, *kinds)
        remaining_count = rank * counts.total()
        for bucket in sorted(counts):
            remaining_count -= counts[bucket]
            if remaining_count <= 0:
                return 2 ** ((bucket + 0.5) / BUCKETS_PER_DOUBLING) / 1000
        return float("nan")
