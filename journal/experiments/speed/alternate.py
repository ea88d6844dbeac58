#!/usr/bin/env python3
"""Changes a running lab's design once a second, in a shuffled order, and prints each design's medians.

    alternate.py PROGRAM 'bench --confirmed --seconds 90' '' 'FAST=6' 'FAST=6 pin3'

The designs then meet the same host, which separate runs do not. PROGRAM needs `knobs.patch`.
"""

import json
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import cores
import speed

PROGRESS = re.compile(r"\s*\d+ s +(\d+) transfers/s +p50 +([\d.]+) ms +p99 +([\d.]+) ms")
# A line of progress describes the second that ended this long before it.
LAG_S = 0.2
# A second with this much more than the usual rate had part of a surge, whose backlog may spoil the next.
SURGE = 1.06


class Turn(NamedTuple):
    began: float
    design: str
    # The CPU seconds so far of all the nodes' threads, and of the execution thread of a1, which leads.
    spent: float
    leader_spent: float


def spent(lab: Path) -> tuple[float, float]:
    total = leader = 0.0
    for name, process in json.loads((lab / "state.json").read_text())["processes"].items():
        for task in Path(f"/proc/{process['pid']}/task").iterdir():
            try:
                seconds = int((task / "schedstat").read_text().split()[0]) / 1e9
                leader += seconds if name == "a1" and (task / "comm").read_text() == "execution\n" else 0
                total += seconds
            except OSError:
                pass
    return total, leader


def main() -> int:
    program, arguments, *designs = sys.argv[1:]
    turns: list[Turn] = []
    lines: list[tuple[float, ...]] = []
    order: list[str] = []
    before = speed.withheld_s()
    with tempfile.TemporaryDirectory() as folder, tempfile.NamedTemporaryFile(dir="/dev/shm") as knobs:
        lab = Path(folder) / "lab"

        def switch() -> None:
            order.extend([] if order else random.sample(designs, len(designs)))
            design, began = order.pop(), time.monotonic()
            os.pwrite(knobs.fileno(), design.ljust(200).encode(), 0)
            if any(set(it.split()) & set(cores.PLANS) for it in designs):
                cores.place(next((it for it in design.split() if it in cores.PLANS), None), lab)
            turns.append(Turn(began, design, *spent(lab)))

        command = [program, *arguments.split(), "--json", "--keep", str(lab)]
        with open(Path(folder) / "figures.json", "w+") as figures:
            environment = os.environ | {"KNOBS": knobs.name}
            bench = subprocess.Popen(command, stdout=figures, stderr=subprocess.PIPE, env=environment)
            for line in bench.stderr or []:
                if found := PROGRESS.match(line.decode()):
                    lines.append((time.monotonic(), *map(float, found.groups())))
                    threading.Timer(0.97 - LAG_S, switch).start()
            bench.wait()
            figures.seek(0)
            report = json.load(figures)

    usual = statistics.median(it[1] for it in lines)
    results = defaultdict(list)
    for (_, earlier_rate, *_), (at, rate, p50, p99) in pairwise(lines):
        for turn, following in pairwise(turns):
            overlap = min(following.began, at - LAG_S) - max(turn.began, at - LAG_S - 1)
            if overlap > 0.85 and usual / SURGE < rate < usual * SURGE and earlier_rate < usual * 1.3:
                length = following.began - turn.began
                us = (following.spent - turn.spent) / length / rate * 1e6
                leader = (following.leader_spent - turn.leader_spent) / length * 100
                results[turn.design].append((p50, p99, us, leader))
    print(f"{arguments}: {speed.summary(report)} withheld {speed.withheld_s() - before:.1f}s")
    print(f"At {usual:.0f}/s: seconds, p50 (its least), p99, us, % of the leader's execution")
    for design in filter(results.__contains__, designs):
        p50, p99, us, leader = map(statistics.median, zip(*results[design], strict=True))
        count, least = len(results[design]), min(results[design])[0]
        print(f"{design or '-'}: {count} {p50:.1f} ({least:.1f}) {p99:.1f} {us:.0f} {leader:.0f}")
    return int(bool(report["violations"] or report["failures"]))


if __name__ == "__main__":
    sys.exit(main())
