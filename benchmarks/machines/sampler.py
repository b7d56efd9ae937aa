#!/usr/bin/env python3
"""Print one JSON line a second: the machine's CPU and packets, a process's threads, metrics and traces, and pings."""

import argparse
import base64
import http.client
import itertools
import json
import os
import random
import socket
import ssl
import struct
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

SO_TIMESTAMPNS = 35
PINGS_PER_SECOND = 20
MIN_THREAD_TICKS = 20
trace_batches: list[str] = []


class TraceCollector(BaseHTTPRequestHandler):
    """Receives OTLP batches, which the report decodes."""

    def do_POST(self) -> None:
        if "Content-Length" in self.headers:
            body = self.rfile.read(int(self.headers["Content-Length"]))
        else:
            body = b""
            while chunk := self.rfile.read(int(self.rfile.readline(), 16) + 2)[:-2]:
                body += chunk
        trace_batches.append(base64.b64encode(body).decode())
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")


def send_pings(channel: socket.socket, addresses: list[str]) -> None:
    for address in itertools.cycle(random.sample(addresses, len(addresses))):
        body = struct.pack("!HHd", os.getpid() & 0xFFFF, 0, time.time())
        checksum = 0x0800 + sum(struct.unpack("!6H", body))
        while checksum >> 16:
            checksum = (checksum & 0xFFFF) + (checksum >> 16)
        try:
            channel.sendto(struct.pack("!HH", 0x0800, ~checksum & 0xFFFF) + body, (address, 0))
        except OSError:
            pass  # The peer is unreachable.
        time.sleep(1 / PINGS_PER_SECOND)


def read_round_trips_ms(channel: socket.socket) -> list[float]:
    """The kernel stamps each reply, so this process's own delay does not count."""
    round_trips = []
    while True:
        try:
            packet, ancillary, _, _ = channel.recvmsg(256, 64, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return round_trips
        if len(packet) == 36:
            kind, _, identifier, _, send_time = struct.unpack("!HHHHd", packet[20:])
            if kind == 0 and identifier == os.getpid() & 0xFFFF:
                seconds, nanoseconds = struct.unpack("qq", ancillary[0][2])
                round_trips.append(round((seconds + nanoseconds / 1e9 - send_time) * 1000, 2))


def read_ticks(directory: Path) -> tuple[str, int, int]:
    """Return the name, and the user and system ticks."""
    head, _, tail = (directory / "stat").read_text().rpartition(")")
    fields = tail.split()
    return head.partition("(")[2], int(fields[11]), int(fields[12])


def read_process(directory: Path) -> dict:
    """Each thread has its user and system ticks, and the ticks for which it waited for a core."""
    threads = {}
    for task in (directory / "task").iterdir():
        try:
            name, user_ticks, system_ticks = read_ticks(task)
            if user_ticks + system_ticks > MIN_THREAD_TICKS:
                wait_ticks = int((task / "schedstat").read_text().split()[1]) // 10**7
                threads[f"{name}/{task.name}"] = (user_ticks, system_ticks, wait_ticks)
        except OSError:
            pass  # The thread has ended.
    resident_bytes = int((directory / "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    return {"ticks": sum(read_ticks(directory)[1:]), "threads": threads, "resident_bytes": resident_bytes}


def find_processes(name: str) -> Iterator[Path]:
    for directory in Path("/proc").glob("[0-9]*"):
        try:
            if read_ticks(directory)[0] == name:
                yield directory
        except OSError:
            pass  # The process has ended.


def read_sent_packets() -> dict[str, tuple[int, int]]:
    """Return the bytes and packets that each interface has sent."""
    rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {row[0]: (int(row[9]), int(row[10])) for row in rows}


def fetch_metrics(connection: http.client.HTTPSConnection, token: str) -> dict[str, float] | None:
    try:
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})
        lines = connection.getresponse().read().decode().splitlines()
    except (OSError, http.client.HTTPException):
        connection.close()
        return None
    pairs = (line.removeprefix("tenure_").rsplit(" ", 1) for line in lines if line.startswith("tenure_"))
    return {name: float(value) for name, value in pairs if not name.startswith("method_")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("peers", "tunnel", "pid-file", "metrics", "credentials", "collector-port"):
        parser.add_argument(f"--{name}")
    options = parser.parse_args()
    channel = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
    channel.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    addresses = [socket.gethostbyname(peer) for peer in options.peers.split(",")]
    threading.Thread(target=send_pings, args=(channel, addresses), daemon=True).start()
    if options.collector_port:
        collector = ThreadingHTTPServer(("127.0.0.1", int(options.collector_port)), TraceCollector)
        threading.Thread(target=collector.serve_forever, daemon=True).start()
    if options.metrics:
        context = ssl.create_default_context(cafile=f"{options.credentials}/ca.crt")
        connection = http.client.HTTPSConnection(options.metrics, timeout=2, context=context)
        token = Path(options.credentials, "metrics.token").read_text().strip()
    tunnels = list(find_processes(options.tunnel))
    phase = random.random()
    while True:
        time.sleep(1 - (time.time() - phase) % 1)
        sample = {
            "time": time.time(),
            "cpu": list(map(int, Path("/proc/stat").read_text().split()[1:9])),
            "interfaces": read_sent_packets(),
            "tunnel_ticks": sum(sum(read_ticks(tunnel)[1:]) for tunnel in tunnels if tunnel.exists()),
            "round_trips_ms": read_round_trips_ms(channel),
            "traces": [trace_batches.pop() for _ in range(len(trace_batches))],
        }
        try:
            sample["process"] = read_process(Path("/proc", Path(options.pid_file).read_text().split()[0]))
        except (OSError, IndexError):
            pass  # The process is not running.
        if options.metrics:
            sample["metrics"] = fetch_metrics(connection, token)
        print(json.dumps(sample, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
