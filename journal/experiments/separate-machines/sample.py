#!/usr/bin/env python3
"""Prints a line of JSON each second: this machine's CPU, its busy threads, bare pings and bare fsyncs.

sample.py SCRATCH_FILE PEER...
"""

import json
import mmap
import os
import socket
import struct
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path

PROBE_EVERY_S = 0.05
probes: dict[str, list[float]] = defaultdict(list)


def note(name: str, began: float) -> None:
    probes[name].append(round((time.monotonic() - began) * 1000, 2))
    time.sleep(PROBE_EVERY_S)


def ping(peer: str) -> None:
    line = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
    line.connect((peer, 0))
    line.settimeout(1)
    while True:
        number = time.monotonic_ns() % 0x7000
        packet = struct.pack("!BBHHH", 8, 0, 0xFFFF - 0x800 - number, 0, number)
        began = time.monotonic()
        try:
            line.send(packet)
            while (reply := line.recv(64))[20] != 0 or reply[24:28] != packet[4:]:
                pass
        except OSError:
            pass
        note(peer, began)


def sync(path: str) -> None:
    file, block = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT), mmap.mmap(-1, 4096)
    while True:
        began = time.monotonic()
        os.pwrite(file, block, 0)
        os.fdatasync(file)
        note("fsync", began)


def threads() -> dict[str, list[int]]:
    """For each thread of the ledger's programs: ms on a core, and ms waiting for one."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if (process / "comm").read_text().startswith("meridian"):
                for task in (process / "task").iterdir():
                    times = (task / "schedstat").read_text().split()[:2]
                    name = (task / "comm").read_text().strip()
                    found[f"{name}/{task.name}"] = [int(it) // 10**6 for it in times]
        except OSError:
            continue
    return found


def main() -> None:
    threading.Thread(target=sync, args=[sys.argv[1]], daemon=True).start()
    for peer in sys.argv[2:]:
        threading.Thread(target=ping, args=[peer], daemon=True).start()
    while True:
        time.sleep(1)
        cpu = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
        seen = {name: probes.pop(name) for name in list(probes)}
        print(json.dumps({"at": time.time(), "cpu": cpu, "threads": threads(), "probes": seen}), flush=True)


if __name__ == "__main__":
    main()
