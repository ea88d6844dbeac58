#!/usr/bin/env python3
"""Checks testing/promise-list.md from outside, on labs in which every node is its own process.

It runs the parts and the scenarios of testing/blackbox, each with three and with six machines in a site, and
then the parts of ./test.sh that cover the clients and the tools. It goes on after a failure.
The exit status is 0 only if every run passed.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
# These parts of ./test.sh cover promises that the checker cannot reach over HTTP.
SUITES = ["python", "java", "guide", "alerts", "console", "faultdisk"]
# Errors are planted in the records of these runs, to show that every rule can fail.
PLANTED = [
    "upkeep",
    "disasters",
    "long-pause",
    "upgrade",
    "payments",
    "payments-caps",
    "payments-disasters",
    "payments-promotion",
    "payments-day",
    "iso20022",
    "history",
]


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", help="run only these, such as `table` or `upkeep-6`")
    add("--meridian", default=os.environ.get("MERIDIAN", HERE.parent / "target/release/meridian"))
    add("--older", type=os.path.abspath, help="a build of an earlier release, which `upgrade` needs")
    add("--newer", type=os.path.abspath, help="a build of the next release, which `payments-rolling` needs")
    add("--dir", help="where to keep each run's output, and the records of those that fail")
    add("--seed", type=int, default=int(time.time()), help="the first run's seed, from which the rest count")
    add("--seconds", type=int, default=120, help="how long each run goes on starting new faults")
    add("--jobs", type=int, default=1, help="runs at once; each needs about four cores and 6 GB of memory")
    return parser.parse_args()


def commands(options, root, name, machines, seed):
    """Returns the command of one run, and the one that plants errors in its record."""
    here = root / f"{name}-{machines}"
    flags = ["-meridian", options.meridian, "-dir", here, "-seed", seed, "-seconds", options.seconds]
    flags += ["-machines", machines, "-older", options.older or "", "-newer", options.newer or ""]
    if name == "suites":
        return [HERE.parent / "test.sh", *SUITES], None
    return [root / "blackbox", name, *flags], [root / "blackbox", "plant", "-dir", here]


def run(options, root, name, machines, seed):
    label, began = f"{name}-{machines}", time.monotonic()
    check, plant = commands(options, root, name, machines, seed)
    output = root / f"{label}.txt"
    with open(output, "w") as log:
        status = 0
        for command in [check, plant] if name in PLANTED and machines == 3 else [check]:
            status = status or subprocess.run(list(map(str, command)), stdout=log, stderr=log).returncode
    text = output.read_text(errors="replace")
    calls = sum(map(int, re.findall(r"^ *(\d+)  calls: .*$", text, re.MULTILINE)))
    result = {0: "passed", 1: "FAILED"}.get(status, "COULD NOT RUN")
    took = time.monotonic() - began
    print(f"{label:20} seed {seed}  {took:4.0f} s  {calls or '':>8}  {result}", flush=True)
    if status == 0:
        shutil.rmtree(root / label, ignore_errors=True)
    return status == 0


def main():
    options = parse_options()
    options.meridian = os.environ["MERIDIAN"] = os.path.abspath(options.meridian)
    root = Path(options.dir or tempfile.mkdtemp(prefix="meridian-promises-")).resolve()
    subprocess.run(["go", "-C", HERE / "blackbox", "build", "-o", root / "blackbox", "."], check=True)
    names = subprocess.check_output([root / "blackbox", "list", "-dir", root], text=True).split()
    sizes = [(name, machines) for name in names for machines in (3, 6)]
    sizes.remove(("attack", 6))  # It is written for three machines.
    sizes.append(("suites", 3))
    runs = [(*it, options.seed + number) for number, it in enumerate(sizes)]
    if options.names:
        chosen = [[it for it in runs if name in (it[0], f"{it[0]}-{it[1]}")] for name in options.names]
        if not all(chosen):
            sys.exit(f"The names are: {' '.join(names)} suites")
        runs = list(dict.fromkeys(it for some in chosen for it in some))
    print(f"{len(runs)} runs. The output of each, and the record of each that fails, are in {root}")
    print(f"{'run':20} {'':{len(str(options.seed)) + 5}}    time     calls", flush=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        passed = list(pool.map(lambda it: run(options, root, *it), runs))
    print(f"{sum(passed)} of {len(passed)} runs passed")
    sys.exit(0 if all(passed) else 1)


if __name__ == "__main__":
    main()
