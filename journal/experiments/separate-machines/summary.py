#!/usr/bin/env python3
"""Says what each machine did while a run's load was flowing.

summary.py FOLDER LEDGER RUN [FROM_S TO_S]
"""

import json
import re
import sys
from collections import defaultdict
from pathlib import Path

LOAD_IS_RUNNING = re.compile(r"(\S+) +(\d+) s .*transfers/s")
TICKS_A_SECOND, STOLEN = 100, 7


def quantiles(values: list[float]) -> str:
    values.sort()
    return "/".join(f"{values[int(it * (len(values) - 1))]:.1f}" for it in (0.5, 0.99, 1))


def describe(samples: list[dict]) -> str:
    first, last = samples[0], samples[-1]
    span = last["at"] - first["at"]
    cores = [(b - a) / TICKS_A_SECOND / span for a, b in zip(first["cpu"], last["cpu"], strict=True)]
    threads: dict[str, list[float]] = defaultdict(lambda: [0, 0])
    for name, times in last["threads"].items():
        before, kind = first["threads"].get(name, [0, 0]), re.sub(r"-?\d*/\d+$", "", name)
        for place in (0, 1):
            threads[kind][place] += (times[place] - before[place]) / 10 / span
    probes: dict[str, list[float]] = defaultdict(list)
    for sample in samples[1:]:
        for name, times in sample["probes"].items():
            probes[name] += times
    busy, ours = sum(cores[:3]) + sum(cores[5:7]), sum(it[0] for it in threads.values()) / 100
    busiest = sorted(threads.items(), key=lambda it: -it[1][0])[:6]
    return "; ".join(
        [
            f"cores {ours:.1f} of {busy:.1f}, withheld {cores[STOLEN]:.2f}",
            ", ".join(f"{name} {ran:.0f}+{waited:.0f}" for name, (ran, waited) in busiest if ran >= 3),
            ", ".join(f"{name} {quantiles(times)}" for name, times in sorted(probes.items())),
        ]
    )


def main() -> None:
    folder, ledger, run = Path(sys.argv[1]), sys.argv[2], sys.argv[3]
    progress = next(folder.rglob(f"{ledger}/{run}.progress"))
    lines = filter(None, map(LOAD_IS_RUNNING.match, progress.read_text().splitlines()))
    began = min(float(it[1]) - int(it[2]) for it in lines)
    seconds = json.loads(progress.with_suffix(".json").read_text())["seconds"]
    start, end = map(float, sys.argv[4:6] or (0, seconds))
    for path in sorted(folder.rglob(f"{ledger}/*.samples"), key=lambda it: it.name):
        samples = [json.loads(it) for it in path.read_text().split("\n")[:-1]]
        print(path.stem, describe([it for it in samples if start <= it["at"] - began <= end]))


if __name__ == "__main__":
    main()
