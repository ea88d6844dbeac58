#!/usr/bin/env python3
"""shapes.py PROGRAM SHAPE:PROTOCOL:SECONDS[:RATE]...   Prints one line for each run. See README.md."""

import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

FIELDS = ["p50_ms", "worst_10s_p99_ms", "read_worst_10s_p99_ms", "sent_late_p99_ms", "floor_p999_ms"]


def thread_ticks() -> Counter[str]:
    ticks: Counter[str] = Counter()
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            for stat in path.glob("task/*/stat"):
                name, _, rest = stat.read_text().partition("(")[2].rpartition(")")
                ticks[name.split("-")[0]] += sum(map(int, rest.split()[11:13]))
    return ticks


def stolen() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / 100


def run(shape: str, protocol: str, seconds: str, rate: str = "40000") -> str:
    words = f"bench --json --accounts 1000000 --shape {shape} --protocol {protocol}"
    words += f" --seconds {seconds} --rate {rate}"
    steal, cores = stolen(), []
    with tempfile.TemporaryFile() as output:
        bench = subprocess.Popen([sys.argv[1], *words.split()], stdout=output, stderr=subprocess.DEVNULL)
        before, began = thread_ticks(), time.monotonic()
        while bench.poll() is None:
            time.sleep(0.7)
            after, now = thread_ticks(), time.monotonic()
            if after["load"] > before["load"] > 0:
                cores.append([(after[it] - before[it]) / 100 / (now - began) for it in ("api", "load")])
            before, began = after, now
        output.seek(0)
        figures = json.load(output)
    if "p50_ms" not in figures:
        return str(figures)[:200]
    api, load = (statistics.median(it) for it in zip(*cores, strict=True))
    line = " ".join(f"{figures[it] or 0:.1f}" for it in FIELDS)
    line += (
        f" {figures['cpu_us_per_transfer']:.0f}us api={api:.2f} load={load:.2f} stolen={stolen() - steal:.0f}"
    )
    line += "".join(f" ({it['at_s']}s {it['over_20ms']}x {it['cause']})" for it in figures["stalls"][:1])
    alarms = ("elections", "retries", "unanswered", "violations")
    return line + "".join(f" {it}={figures[it]}" for it in alarms if figures[it])


for order in sys.argv[2:]:
    print(order, run(*order.split(":")), flush=True)
