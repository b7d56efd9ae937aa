#!/usr/bin/env python3
"""Report one cluster's phases and loads from the results. A/B/C is the median, 90th percentile and maximum."""

import argparse
import json
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

import numpy as np

from records import REQUEST_KINDS, Latencies, Machine, Usage, decompress
from traces import TracedEvent, decode_events

COUNTER_PATTERN = re.compile(
    "event_(deferred|stale|spread)|admission_(queued|hand)|access_waits|cache_fetches|resent|elections_won"
    "|snapshots_taken|placement_(?!core|degraded|avoided)|share"
)


def format_spread(values: Iterable[float], digits: int = 2) -> str:
    values = list(values)
    return "/".join(f"{value:.{digits}f}" for value in np.percentile(values, (50, 90, 100))) if values else "-"


def report_phases(controller: Machine, servers: dict[int, Machine], interface: str) -> None:
    def report_times(title: str, start_time: float, is_done: Callable[[Machine, dict], bool]) -> None:
        times = {
            index: next((s["time"] for s in machine.samples if s.get("metrics") and is_done(machine, s)), np.inf)
            for index, machine in servers.items()
            if index in controller.state["founders"]
        }
        spread = format_spread((time - start_time for time in times.values()), 1)
        print(f"  {title}: {spread} s; last: {sorted(times, key=times.get)[-3:]}")

    phases, restarts = controller.state["phases"], defaultdict(list)
    for name, (start_time, end_time) in phases.items():
        print(f"{name}: {end_time - start_time:.1f} s")
        report_usage(measure_machines(servers, start_time, end_time, interface), "servers")
    if "found" in phases:
        start_time = min(time for machine in servers.values() for time in machine.state["node_start_times"])
        report_times("answers HTTP", start_time, lambda _, sample: True)
        report_times("ready", start_time, lambda _, sample: sample["metrics"].get("node_ready"))
        report_times("warm", start_time, lambda _, s: s["metrics"].get("warm_up_remaining_events") == 0)
    for index, machine in servers.items():
        is_founder = index in controller.state["founders"]
        for start_time in machine.state["node_start_times"][is_founder:]:
            samples = (s for s in machine.samples if s["time"] > start_time and s.get("metrics"))
            ready_time = next((s["time"] for s in samples if s["metrics"].get("node_ready")), np.inf)
            restarts[round(start_time, -1)].append(ready_time - start_time)
    for start_time, durations in restarts.items():
        print(f"{len(durations)} nodes started at about {start_time:.0f}: ready after {format_spread(durations, 1)} s")
    if "import" in phases:
        start_time, end_time = phases["import"]

        def has_imported(machine: Machine, sample: dict) -> bool:
            last = next(s for s in machine.samples if s["time"] > end_time and s.get("metrics"))
            return sample["metrics"].get("store_size_bytes", 0) >= 0.99 * last["metrics"]["store_size_bytes"]

        report_times("has 99% of its imported data", start_time, has_imported)


def measure_machines(machines: dict[int, Machine], start: float, end: float, interface: str) -> dict[int, Usage]:
    return {index: usage for index, m in machines.items() if (usage := m.measure_usage(start, end, interface))}


def report_usage(usages: dict[int, Usage], title: str) -> None:
    machines = list(usages.values())
    round_trips_ms = [value for machine in machines for value in machine.round_trips_ms]
    if not round_trips_ms:
        return
    loops = [loop for machine in machines for loop in machine.loops]
    print(
        f"    {title}:",
        *(f"{name} {format_spread(getattr(m, name) for m in machines)}" for name in ("busy", "process", "tunnel")),
        *(f"{name} {format_spread(m.cpu[name] for m in machines)}" for name in ("steal", "iowait")),
        f"loop runs {format_spread(loop[:2].sum() for loop in loops)}",
        f"in the kernel {format_spread(loop[1] for loop in loops)}",
        f"waits for a core {format_spread(loop[2] for loop in loops)}",
        f"packets/s {format_spread((m.packet_rate for m in machines), 0)}",
        "round trip p50 {:.1f} p99 {:.1f}".format(*np.percentile(round_trips_ms, (50, 99))),
    )


def report_costs(usages: dict[int, Usage], seconds: int) -> None:
    machines, rates, threads = list(usages.values()), Counter(), Counter()
    for machine in machines:
        rates.update(machine.rates)
        for name, times in machine.threads.items():
            threads[name.split("/")[0].rstrip("0123456789#- ")[:11]] += times[:2].sum()
    request_rate = rates["reply_committed"] + rates["reply_rejected"]
    if not request_rate:
        return
    costs = {name: sum(getattr(m, name) for m in machines) for name in ("busy", "process", "tunnel")}
    counts = {
        name: rates[name] for name in ("network_sent_messages", "network_writes", "log_syncs", "log_synced_bytes")
    }
    counts |= {name: sum(getattr(m, f"{name[:-1]}_rate") for m in machines) for name in ("packets", "bytes")}
    print(
        "    per request:",
        *(f"{name} {rate / request_rate:.2f}" for name, rate in counts.items()),
        *(f"{name} {cores / request_rate * 1e6:.0f} us" for name, cores in [*costs.items(), *threads.most_common(5)]),
        f"; sync {rates['disk_log_sync_seconds'] / max(1, rates['log_syncs']) * 1000:.2f} ms",
        f"; write {rates['network_write_seconds'] / max(1, rates['network_writes']) * 1e6:.0f} us",
        f"; mean at the leader {rates['request_duration_seconds_sum'] / request_rate * 1000:.1f} ms",
    )
    print(
        "    counts:",
        *(f"{name}={rate * seconds:.0f}" for name, rate in rates.items() if rate and COUNTER_PATTERN.search(name)),
        f"avoided={[index for index, m in usages.items() if m.gauges['placement_avoided']]}",
        f"leaders {format_spread((m.gauges['shard_leaders'] for m in machines), 0)}",
        f"store MiB {format_spread((m.gauges['store_used_bytes'] / 2**20 for m in machines), 0)}",
        f"resident MiB {format_spread((m.resident_bytes / 2**20 for m in machines), 0)}",
    )


def report_machines(usages: dict[int, Usage], count: int) -> None:
    def compute_mean_ms(machine: Usage) -> float:
        return (
            machine.rates["request_duration_seconds_sum"]
            / max(1, machine.rates["request_duration_seconds_count"])
            * 1e3
        )

    leaders = [m for m in usages.values() if m.rates["request_duration_seconds_count"]]
    print(f"    mean at each leading machine: {format_spread(map(compute_mean_ms, leaders), 1)} ms")
    rankings = (compute_mean_ms, lambda m: max((loop.sum() for loop in m.loops), default=0), lambda m: m.cpu["steal"])
    indexes = [index for rank in rankings for index in sorted(usages, key=lambda i: -rank(usages[i]))[:count]]
    for index in dict.fromkeys(indexes):
        m = usages[index]
        print(
            f"    machine {index}: mean {compute_mean_ms(m):.0f} ms busy {m.busy:.2f} steal {m.cpu['steal']:.2f} loops",
            " ".join(f"{loop[:2].sum():.2f}+{loop[2]:.2f}" for loop in m.loops),
            f"leaders {m.gauges['shard_leaders']:.0f} requests/s {m.rates['request_duration_seconds_count']:.0f}",
            f"messages/s {m.rates['network_received_messages']:.0f} packets/s {m.packet_rate:.0f}",
            f"round trip {np.median(m.round_trips_ms or 0):.1f} avoided {m.gauges['placement_avoided']:.0f}",
        )


def report_traces(events: list[TracedEvent]) -> None:
    for title, is_read in (("writes", False), ("reads", True)):
        group = sorted((e for e in events if (".get" in e.method) == is_read), key=lambda e: e.duration_ms)
        if len(group) >= 200:
            for name, low, high in (("typical", 0.4, 0.6), ("slowest 1%", 0.99, 1)):
                band = group[int(low * len(group)) : int(high * len(group))]
                phases = sum((event.phases_ms for event in band), Counter())
                print(
                    f"    {name} of {len(group)} traced {title}: {np.mean([e.duration_ms for e in band]):.1f} ms;",
                    *(f"{phase} {total / len(band):.1f}" for phase, total in phases.most_common()),
                )


def format_latencies(latencies: Latencies, seconds: range) -> str:
    outcomes = latencies.sum_counts(seconds, "outcome")
    percentiles = (latencies.compute_percentile_ms(seconds, rank) for rank in (0.5, 0.99, 1))
    return (
        f"answered {outcomes['answered'] / len(seconds):.0f}/s"
        + " p50 {:.1f} p99 {:.1f} max {:.0f} ".format(*percentiles)
        + " ".join(f"{name} {outcomes[name]}" for name in ("refused", "unknown", "rejected", "sent late"))
    )


def report_load(load: dict, latencies: Latencies, machines: dict[int, Machine], options: argparse.Namespace) -> None:
    servers, senders = ({i: m for i, m in machines.items() if m.state["role"] == r} for r in ("server", "sender"))
    batches = ([batch for sample in m.samples for batch in sample["traces"]] for m in servers.values())
    events = [] if options.brief else [event for machine_batches in batches for event in decode_events(machine_batches)]
    end = 0
    for rate, duration in load["steps"]:
        start, end = end, end + int(duration)
        seconds = range(start + min(options.lead_in, int(duration) - 1), end)
        p99s = [latencies.compute_percentile_ms(range(second, second + 1), 0.99) for second in range(start, end)]
        print(
            f"{rate:7.0f}/s {format_latencies(latencies, seconds)}; each second's p99",
            format_spread(p99s[seconds.start - start :], 0),
            f"(lead-in {max(p99s[:seconds.start - start], default=0):.0f},",
            f"{latencies.sum_counts(range(start, seconds.start), 'outcome')['refused']} refused);",
            *(
                "{} {:.0f}/{:.0f}".format(
                    kind, *(latencies.compute_percentile_ms(seconds, r, (kind,)) for r in (0.5, 0.99))
                )
                for kind in REQUEST_KINDS
                if latencies.sum_counts(seconds, kind)
            ),
        )
        if options.brief:
            continue
        if reasons := latencies.sum_counts(range(start, end), "reason"):
            print("    reasons:", dict(reasons.most_common(3)))
        start_time, end_time = load["start_time"] + seconds.start, load["start_time"] + end
        usages = measure_machines(servers, start_time, end_time, options.interface)
        report_usage(usages, "servers")
        report_usage(measure_machines(senders, start_time, end_time, options.interface), "senders")
        report_costs(usages, len(seconds))
        report_traces([event for event in events if start_time <= event.start_time < end_time])
        report_machines(usages, options.machines)
    for second in range(end if options.seconds else 0):
        start_time = load["start_time"] + second
        usages = measure_machines(servers, start_time, start_time + 1.01, options.interface)
        steals = sorted(((m.cpu["steal"], index) for index, m in usages.items() if m.gauges["shard_leaders"]))[-2:]
        print(
            f"  {second} {format_latencies(latencies, range(second, second + 1))};",
            f"elections {sum(m.rates['replication_elections_won'] for m in usages.values()):.0f};",
            f"avoided {[index for index, m in usages.items() if m.gauges['placement_avoided']]}; leaders' steal",
            *(f"{index}:{steal:.1f}" for steal, index in steals),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="has each machine's results directory")
    parser.add_argument("name", help="the cluster's name")
    parser.add_argument("--interface", default="eth0", help="the interface that carries the nodes' traffic")
    parser.add_argument("--lead-in", type=int, default=5, help="the seconds of each step that are listed separately")
    parser.add_argument("--machines", type=int, default=1, help="list this many of the slowest and busiest machines")
    parser.add_argument("--brief", action="store_true", help="only the latencies")
    parser.add_argument("--seconds", action="store_true", help="also list every second")
    options = parser.parse_args()
    machines = {m.state["index"]: m for m in map(Machine, options.results.glob(f"*/{options.name}"))}
    controller = next(m for m in machines.values() if m.state["role"] == "controller")
    state, verdict = controller.state, (controller.directory / "check.txt").read_text().strip() or "not checked"
    print(f"== {options.name}: {len(state['servers'])} servers, {state['workload']}, at {state['commit']}; {verdict}")
    if not options.brief:
        report_phases(controller, {index: machines[index] for index in state["servers"]}, options.interface)
    for label, rows in json.loads(decompress(controller.directory / "latencies.json.zst")).items():
        print(f"load {label}, from {state['loads'][label]['start_time']:.1f}")
        report_load(state["loads"][label], Latencies(rows), machines, options)


if __name__ == "__main__":
    main()
