"""One machine's directories and background processes, and the files that it shares with the other machines."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

POLL_INTERVAL_SECONDS = 0.2
WAIT_TIMEOUT_SECONDS = 480


@dataclass
class Host:
    index: int
    host_format: str
    listen_address: str | None
    file_port: int
    work_directory: Path
    data_directory: Path
    results_directory: Path

    @property
    def programs_directory(self) -> Path:
        return self.work_directory / "programs"

    @property
    def shared_directory(self) -> Path:
        """The other machines can read this directory over HTTP."""
        return self.work_directory / "shared"

    def format_name(self, index: int | None = None) -> str:
        return self.host_format.format(self.index if index is None else index)

    def start_process(self, name: str, command: list, log_file: Path) -> subprocess.Popen:
        with open(log_file, "a") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        (self.work_directory / f"{name}.pid").write_text(f"{process.pid} {read_start_ticks(process.pid)}")
        return process

    def stop_process(self, name: str) -> None:
        """The start time tells the recorded process from a later one with its id."""
        pid_file = self.work_directory / f"{name}.pid"
        if pid_file.exists():
            pid, start_ticks = pid_file.read_text().split()
            if read_start_ticks(int(pid)) == start_ticks:
                os.kill(int(pid), signal.SIGKILL)
            pid_file.unlink()

    def run_program(self, log_file: Path, program: str, *arguments: object) -> str:
        """Run a program of bin/, append its standard error to log_file, and return its standard output."""
        command = [str(self.programs_directory / "bin" / program), *map(str, arguments)]
        with open(log_file, "a") as log:
            result = subprocess.run(command, stdout=subprocess.PIPE, stderr=log, text=True)
        if result.returncode:
            sys.exit(f"{command} exited with {result.returncode}: {result.stdout[-400:]} {log_file.read_text()[-800:]}")
        return result.stdout

    def publish_value(self, path: str, value: object = True) -> None:
        file = self.shared_directory / path
        file.parent.mkdir(parents=True, exist_ok=True)
        staged_file = file.with_name(f"{file.name}.partial")
        staged_file.write_text(json.dumps(value))
        staged_file.rename(file)

    def wait_for_value(self, index: int, path: str):
        """Return the value that machine index publishes at path. Exit if it publishes a failure of that cluster."""
        deadline = time.time() + WAIT_TIMEOUT_SECONDS
        while time.time() < deadline:
            for candidate in (path, f"{Path(path).parent}/failure"):
                try:
                    with urllib.request.urlopen(self.format_url(index, candidate), timeout=5) as response:
                        value = json.load(response)
                except OSError:
                    continue
                if candidate != path:
                    sys.exit(f"machine {index} failed")
                return value
            time.sleep(POLL_INTERVAL_SECONDS)
        sys.exit(f"machine {index} did not publish {path} within {WAIT_TIMEOUT_SECONDS} s")

    def download_file(self, index: int, path: str, target_file: Path) -> None:
        with urllib.request.urlopen(self.format_url(index, path)) as response, open(target_file, "wb") as target:
            shutil.copyfileobj(response, target)

    def measure_clock_offset(self, index: int) -> float:
        """Return the clock of machine index minus this machine's, in seconds, less the least one-way delay."""
        samples = []
        for _ in range(40):
            with urllib.request.urlopen(self.format_url(index, "time")) as response:
                remote_time = float(response.read())
            samples.append(remote_time - time.time())
        return max(samples)

    def format_url(self, index: int, path: str) -> str:
        return f"http://{self.format_name(index)}:{self.file_port}/{path}"


def read_start_ticks(pid: int) -> str | None:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]
    except OSError:
        return None
