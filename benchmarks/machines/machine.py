#!/usr/bin/env python3
"""One machine's part of each step of a test on separate machines. Run the same command on all. See README.md."""

import argparse
import json
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from datetime import datetime, timezone
from pathlib import Path

from host import Host
from schedule import parse_steps, write_sender_trace

SOURCE_DIRECTORY = Path(__file__).resolve().parent
SEED_COUNT = 3
WARM_UP_TIMEOUT_SECONDS = 90


class Cluster:
    """This machine's view of the test cluster `name`. The controller founds it, imports, exports and checks."""

    def __init__(self, host: Host, name: str) -> None:
        self.host = host
        self.name = name
        self.records_directory = host.work_directory / "records" / name
        self.shared_directory = host.shared_directory / name
        self.descriptor = self.records_directory / "cluster.json"
        self.state_file = self.records_directory / "state.json"
        self.state = json.loads(self.state_file.read_text()) if self.state_file.exists() else {"role": None}

    def save_state(self) -> None:
        self.state_file.write_text(json.dumps(self.state))

    def run_timed(self, phase: str, program: str, subcommand: str, *arguments: object) -> str:
        start_time = time.time()
        log_file = self.records_directory / f"{phase}.log"
        output = self.host.run_program(log_file, program, subcommand, "--cluster", self.descriptor, *arguments)
        self.record_phase(phase, start_time)
        return output

    def record_phase(self, phase: str, start_time: float) -> None:
        self.state["phases"][phase] = [start_time, time.time()]
        self.save_state()
        print(f"{self.name} {phase}: {time.time() - start_time:.1f} s", flush=True)

    def fetch_status(self) -> dict:
        log_file = self.records_directory / "status.log"
        return json.loads(self.host.run_program(log_file, "tenure", "status", "--json", "--cluster", self.descriptor))

    def wait_for_warm_up(self) -> None:
        start_time = time.time()
        while time.time() - start_time < WARM_UP_TIMEOUT_SECONDS:
            time.sleep(1)
            if not self.fetch_status()["gauges"].get("warm_up.remaining_events"):
                break
        self.record_phase("warm-up", start_time)

    def start_node(self) -> None:
        host, state = self.host, self.state
        address, port = host.format_name(), state["port"]
        command = [host.programs_directory / "bin/tenure", "node", "--data", host.data_directory / self.name]
        command += ["--address", f"{address}:{port}", "--listen", f"{host.listen_address or address}:{port}"]
        command += ["--http", f"{address}:{port + 1}", "--seeds", ",".join(state["seeds"])]
        command += ["--app", host.programs_directory / "examples/registration/target/registration.jar"]
        command += ["--credentials", host.programs_directory / "secrets", *state["node_options"].split()]
        if host.index in state["founders"]:
            command += ["--initial-nodes", len(state["founders"])]
        if state["trace_ratio"]:
            command += ["--otlp-endpoint", f"http://127.0.0.1:{state['collector_port']}/v1/traces"]
            command += ["--trace-sample-ratio", state["trace_ratio"]]
        state["node_start_times"].append(time.time())
        self.save_state()
        host.start_process("node", command, self.records_directory / "node.log")

    def start_sampler(self) -> None:
        host, state = self.host, self.state
        peers = ",".join(host.format_name(index) for index in state["servers"] if index != host.index)
        command = [sys.executable, SOURCE_DIRECTORY / "sampler.py", "--peers", peers, "--tunnel", state["tunnel"]]
        command += ["--pid-file", host.work_directory / ("node.pid" if state["role"] == "server" else "replay.pid")]
        if state["role"] == "server":
            command += ["--metrics", f"{host.format_name()}:{state['port'] + 1}"]
            command += ["--credentials", host.programs_directory / "secrets"]
            command += ["--collector-port", state["collector_port"]] if state["trace_ratio"] else []
        host.stop_process("sampler")
        host.start_process("sampler", command, self.records_directory / "samples.jsonl")


def install_programs(host: Host, options: argparse.Namespace) -> None:
    """Unpack the programs and the given workloads, and start the file server."""
    for directory, archive in [("programs", options.programs), *((f.name.split(".")[0], f) for f in options.workloads)]:
        shutil.rmtree(host.work_directory / directory, ignore_errors=True)
        (host.work_directory / directory).mkdir(parents=True)
        subprocess.run(["tar", "-C", host.work_directory / directory, "-I", "zstd", "-xf", archive], check=True)
    host.shared_directory.mkdir(exist_ok=True)
    host.stop_process("file-server")
    time.sleep(0.1)
    command = [sys.executable, SOURCE_DIRECTORY / "file_server.py", host.listen_address or host.format_name()]
    host.start_process(
        "file-server", [*command, host.file_port, host.shared_directory], host.work_directory / "http.log"
    )


def start_cluster(host: Host, options: argparse.Namespace) -> None:
    """Start the founders' nodes. The controller founds the cluster, and imports the catalog or restores a backup."""
    roles = {options.controller: "controller"} | dict.fromkeys(options.servers, "server")
    role = (roles | dict.fromkeys(options.senders, "sender")).get(host.index)
    if role is None:
        return
    cluster = Cluster(host, options.name)
    cluster.records_directory.mkdir(parents=True)
    cluster.shared_directory.mkdir()
    settings = ("servers", "senders", "controller", "workload", "port", "node_options", "trace_ratio", "tunnel")
    settings += ("restore",)
    seeds = [f"{host.format_name(index)}:{options.port}" for index in options.servers[:SEED_COUNT]]
    cluster.state = {key: getattr(options, key) for key in settings} | {
        "index": host.index,
        "role": role,
        "commit": (host.programs_directory / "COMMIT").read_text().strip(),
        "founders": options.servers[: options.founders],
        "seeds": seeds,
        "collector_port": options.port + 2 + host.index,
        "node_start_times": [],
        "phases": {},
        "loads": {},
        "next_row": 0,
    }
    cluster.save_state()
    nodes = [{"address": seed} for seed in seeds]
    cluster.descriptor.write_text(json.dumps({"credentials": str(host.programs_directory / "secrets"), "nodes": nodes}))
    if host.index in cluster.state["founders"]:
        cluster.start_node()
    if role != "controller":
        cluster.start_sampler()
        return
    cluster.run_timed("found", "tenure", "found", "--timeout", 120)
    cluster.wait_for_warm_up()
    if options.restore:
        cluster.run_timed("restore", "tenure", "restore", host.shared_directory / options.restore / "backup")
    else:
        cluster.run_timed("import", "registration", "import", host.work_directory / options.workload / "catalog")


def send_load(cluster: Cluster, options: argparse.Namespace) -> None:
    """Send the next rows of the trace, split by student among the senders, which start at the same time."""
    host, state, prefix = cluster.host, cluster.state, f"{cluster.name}/{options.label}"
    if state["role"] == "controller":
        row_count = max(host.wait_for_value(index, f"{prefix}.prepared") for index in state["senders"])
        start_time = max(time.time() + 6 + row_count / 500_000, options.start_time)
        host.publish_value(f"{prefix}.start", start_time)
        results = [host.wait_for_value(index, f"{prefix}.sent") for index in state["senders"]]
        state["loads"][options.label] = {"steps": options.steps, "start_time": start_time, "senders": results}
        cluster.save_state()
        print(f"{prefix} from {start_time:.1f}, first sender:", results[0]["summary"], flush=True)
    elif state["role"] == "sender":
        trace_file, log_file = host.work_directory / "trace.csv", cluster.records_directory / f"{options.label}.log"
        share = (state["senders"].index(host.index), len(state["senders"]))
        source_file = host.work_directory / state["workload"] / "trace.csv"
        first_row, state["next_row"] = state["next_row"], write_sender_trace(
            source_file, state["next_row"], options.steps, share, trace_file
        )
        cluster.save_state()
        host.publish_value(f"{prefix}.prepared", (state["next_row"] - first_row) / len(state["senders"]))
        start_time = host.wait_for_value(state["controller"], f"{prefix}.start")
        clock_offset = host.measure_clock_offset(state["controller"])
        history_file = host.shared_directory / f"{prefix}.history"
        command = [host.programs_directory / "bin/registration", "replay", "--cluster", cluster.descriptor, trace_file]
        command += ["--history", history_file, "--resolve-timeout", 90, *options.replay_options.split()]
        command += ["--start-time", datetime.fromtimestamp(start_time - clock_offset, timezone.utc).isoformat()]
        host.start_process("replay", command, log_file).wait()
        log = log_file.read_text()
        if not history_file.exists():
            sys.exit(log[-1500:])
        subprocess.run(["zstd", "-1", "-q", "-T4", "--rm", history_file], check=True)
        zero_time = datetime.fromisoformat(re.search(r"Time zero is (\S+),", log)[1]).timestamp() + clock_offset
        summary = " ".join(" ".join(re.findall(r"^(?:outcomes|latency) .*", log, re.MULTILINE)).split())
        result = {"zero_time": zero_time, "clock_offset": clock_offset, "summary": summary}
        host.publish_value(f"{prefix}.sent", result)


def finish_cluster(cluster: Cluster, options: argparse.Namespace) -> None:
    """Export, stop the nodes, and write the records to the results. The controller analyzes in the background."""
    host, state = cluster.host, cluster.state
    if state["role"] == "controller":
        status = cluster.fetch_status()
        (cluster.records_directory / "status.json").write_text(json.dumps(status))
        print("problems:", status["problems"][:3])
        if not options.skip_export:
            cluster.run_timed("export", "registration", "export", "--by-events", cluster.shared_directory / "export")
        host.publish_value(f"{cluster.name}/finished")
        for label in state["loads"]:
            for index in state["senders"]:
                file = cluster.shared_directory / f"{label}.{index}.history.zst"
                host.download_file(index, f"{cluster.name}/{label}.history.zst", file)
        command = ["flock", host.work_directory, "nice", sys.executable, SOURCE_DIRECTORY / "histories.py"]
        command += [cluster.state_file, cluster.shared_directory, host.work_directory / state["workload"]]
        (host.results_directory / cluster.name).mkdir(parents=True, exist_ok=True)
        host.start_process(
            "analysis",
            [*command, host.results_directory / cluster.name],
            host.results_directory / cluster.name / "check.txt",
        )
    else:
        try:
            host.wait_for_value(state["controller"], f"{cluster.name}/finished")
        finally:
            host.stop_process("node")
            host.stop_process("sampler")
            shutil.rmtree(host.data_directory / cluster.name, ignore_errors=True)
    save_records(cluster, options)


def save_records(cluster: Cluster, _: argparse.Namespace) -> None:
    """Write this machine's logs and samples to the results."""
    target_directory = cluster.host.results_directory / cluster.name
    target_directory.mkdir(parents=True, exist_ok=True)
    shutil.copy(cluster.state_file, target_directory)
    for file in cluster.records_directory.iterdir():
        if file not in (cluster.state_file, cluster.descriptor):
            command = ["zstd", "-qf", "-o", target_directory / f"{file.name}.zst"]
            subprocess.run(command, input=file.read_bytes(), check=True)


def restart_node(cluster: Cluster, options: argparse.Namespace) -> None:
    """Kill this server's node if it runs, and start it. A server that is not a founder joins this way."""
    if cluster.state["role"] == "server":
        cluster.host.stop_process("node")
        time.sleep(options.down_seconds)
        if options.empty:
            shutil.rmtree(cluster.host.data_directory / cluster.name)
        cluster.start_node()
        cluster.start_sampler()


def take_backup(cluster: Cluster, options: argparse.Namespace) -> None:
    """Back up to the controller's disk. It may run beside a load."""
    if cluster.state["role"] == "controller":
        start_time = time.time()
        arguments = ("backup", "--cluster", cluster.descriptor, "--max-pause-ms", options.max_pause_ms)
        arguments += (cluster.shared_directory / "backup",)
        output = cluster.host.run_program(cluster.records_directory / "backup.log", "tenure", *arguments)
        cluster.host.publish_value(f"{cluster.name}/backup-times", [start_time, time.time()])
        print(f"backup from {start_time:.1f}: {time.time() - start_time:.1f} s;", output)


def stop_processes(host: Host, _: argparse.Namespace) -> None:
    """Wait for the analyses, and stop every background process."""
    for name in ("node", "sampler", "replay", "file-server"):
        host.stop_process(name)
    subprocess.run(["flock", host.work_directory, "true"], check=True)


def parse_range(text: str) -> list[int]:
    """'1,3-5' is 1, 3, 4 and 5."""
    bounds = (part.split("-") for part in text.split(","))
    return [index for bound in bounds for index in range(int(bound[0]), int(bound[-1]) + 1)]


def run_cluster_step(function: Callable, host: Host, options: argparse.Namespace) -> None:
    cluster = Cluster(host, options.name)
    if cluster.state["role"]:
        function(cluster, options)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--index", type=int, required=True, help="this machine's number")
    parser.add_argument("--host-format", required=True, help="a machine's name, with {} for its number")
    parser.add_argument("--listen", help="the address to bind; by default the machine's name")
    parser.add_argument("--file-port", type=int, default=7399, help="the port of each machine's file server")
    parser.add_argument("--tunnel", default="", help="a process that carries the traffic, whose CPU time is sampled")
    for name in ("work", "data", "results"):
        parser.add_argument(f"--{name}", type=Path, required=True, help=f"the {name} directory")
    subparsers = parser.add_subparsers(required=True)

    def add_step(name: str, function: Callable, needs_cluster: bool = True) -> argparse.ArgumentParser:
        step = subparsers.add_parser(name, help=function.__doc__)
        step.set_defaults(function=(lambda *args: run_cluster_step(function, *args)) if needs_cluster else function)
        if needs_cluster:
            step.add_argument("name")
        return step

    step = add_step("install", install_programs, False)
    step.add_argument("programs", type=Path)
    step.add_argument("workloads", type=Path, nargs="*", help="NAME.tar.zst, each with catalog/ and trace.csv")
    step = add_step("start", start_cluster, False)
    step.add_argument("name")
    step.add_argument("workload")
    step.add_argument("--servers", type=parse_range, required=True)
    step.add_argument("--senders", type=parse_range, required=True)
    step.add_argument("--controller", type=int, required=True)
    step.add_argument("--founders", type=int, help="how many of the servers start now; by default all")
    step.add_argument("--port", type=int, required=True, help="the first of the cluster's ports")
    step.add_argument("--node-options", default="")
    step.add_argument("--trace-ratio", type=float, default=0, help="the share of events whose phases are traced")
    step.add_argument("--restore", metavar="NAME", help="restore this cluster's backup, instead of importing")
    step = add_step("load", send_load)
    step.add_argument("label")
    step.add_argument("steps", type=parse_steps, help="THOUSANDS_PER_SECOND:SECONDS,...")
    step.add_argument("--replay-options", default="")
    step.add_argument("--start-time", type=float, default=0, help="the earliest start, in Unix time")
    step = add_step("restart", restart_node)
    step.add_argument("--down-seconds", type=float, default=0.2)
    step.add_argument("--empty", action="store_true", help="delete the data directory")
    add_step("backup", take_backup).add_argument("--max-pause-ms", type=int, default=50)
    add_step("save", save_records)
    add_step("finish", finish_cluster).add_argument("--skip-export", action="store_true")
    add_step("stop", stop_processes, False)
    return parser


def main() -> None:
    options = create_parser().parse_args()
    host = Host(
        options.index,
        options.host_format,
        options.listen,
        options.file_port,
        options.work,
        options.data,
        options.results,
    )
    try:
        options.function(host, options)
    except BaseException as error:
        if "name" in options:
            host.publish_value(f"{options.name}/failure", str(error))
        raise


if __name__ == "__main__":
    main()
