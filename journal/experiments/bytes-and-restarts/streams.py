#!/usr/bin/env python3
"""Runs a bench or a drill, and prints the bytes that each kind of thread writes.

usage: streams.py PROGRAM NEW_LAB_DIR SKIP_SECONDS (bench | drill NAME) --rate N [options]

A bench gets bytes for each transfer, from SKIP_SECONDS after the load begins. With TIMELINE=NAMES it also
prints what those nodes' threads write and how busy they are, every two seconds.
"""

import collections
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

program, lab, skip, *words = sys.argv[1:]
run = subprocess.Popen(
    [program, *words, "--json", "--keep", lab], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
)
assert run.stdout and run.stderr
began, progress = time.monotonic(), run.stderr
lines: list[tuple[float, str]] = []
threading.Thread(target=lambda: lines.extend((time.monotonic(), it) for it in progress), daemon=True).start()


def sample():
    """For each thread: its node, its name, the bytes that it has written, and its seconds on a core."""
    found = {}
    for children in Path(f"/proc/{run.pid}/task").glob("*/children"):
        try:
            for pid in children.read_text().split():
                command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                for task in Path(f"/proc/{pid}/task").iterdir() if "--name" in command else ():
                    io = dict(it.split(": ") for it in (task / "io").read_text().splitlines())
                    busy = int((task / "schedstat").read_text().split()[0]) / 1e9
                    node, name = command[command.index("--name") + 1], (task / "comm").read_text().strip()
                    found[task.name] = (node, name, int(io[os.environ.get("FIELD", "write_bytes")]), busy)
        except OSError:
            pass
    return found


samples = []
while run.poll() is None:
    samples.append((time.monotonic(), sample()))
    time.sleep(0.5)


def between(start, end):
    written: collections.Counter = collections.Counter()
    busy: collections.Counter = collections.Counter()
    last: dict[str, tuple[int, float]] = {}
    for at, threads in samples:
        for task, (node, name, total, seconds) in threads.items():
            if start < at <= end:
                written[node, name] += total - last.get(task, (0, 0))[0]
                busy[node, name] += seconds - last.get(task, (0, 0))[1]
            last[task] = (total, seconds)
    return written, busy


if shown := os.environ.get("TIMELINE"):
    for second in range(0, int(samples[-1][0] - began), 2):
        written, busy = between(began + second, began + second + 2)
        cells = [
            f"{node}:{name.removeprefix('store-')} {written[node, name] / 2e6:.0f}MB/s {seconds * 50:.0f}%"
            for (node, name), seconds in sorted(busy.items())
            if node in shown and name.startswith("store") and (seconds > 0.2 or written[node, name] > 6e6)
        ]
        print(second, *cells, sep=" | ")
        print(*(it for at, it in lines if second <= at - began < second + 2), sep="", end="")
    subprocess.run(
        "grep -E 'fetch|copied' b[12].log | cut -c1-3,19-160", shell=True, cwd=f"{lab}/logs", check=False
    )

load = [at for at, it in lines if "p99" in it]
start, end = (
    load[0] + float(skip),
    load[-1] if words[0] == "drill" else load[0] + int(words[words.index("--seconds") + 1]) - 2,
)
transfers = (end - start) * int(words[words.index("--rate") + 1]) if words[0] == "bench" else 1e6
streams: collections.Counter = collections.Counter()
for (node, name), total in between(start, end)[0].items():
    role = "witness" if node == "witness" else "learners" if node[1] == "3" else "voters"
    streams[f"log of {role}" if name == "store-log" else name] += total / transfers
print({name: round(it) for name, it in streams.most_common() if it >= 1}, "all:", round(streams.total()))
figures = json.loads(run.stdout.read())
keys = "worst_1s_p99_ms catch_up_s node_rss_bytes_max disk_bytes_written_per_transfer violations failures"
print({key: figures[key] for key in keys.split() if key in figures})
shutil.rmtree(lab, ignore_errors=True)
