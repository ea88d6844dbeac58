#!/usr/bin/env python3
"""Runs one lab for hours, and reports what does not level off.

    testing/soak.py target/release/meridian

The lab has object storage. `meridian bench` sends it confirmed payments, with cut-offs and changes to
accounts, and checks the answers. It is backed up in each of twelve rounds. The table has each figure's
greatest value on any node, for each quarter of the run. A figure *grows* if its last quarter is a tenth
above its second. Buffers fill at the pace of the load, so a short run shows growth that would end.
The memory and the heap are given without the ID filters, which grow until they reach their budget.

The exit status is 1 if a figure grows that should not, or if anything has failed.
"""

import argparse
import http.client
import json
import re
import ssl
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path

ROUNDS, QUARTERS = 12, 4
SAMPLE_EVERY_S = 5
GROWTH = 1.1
# Smaller changes are noise.
GROWTH_MIN = 8
# The index keeps every random ID for ever, and the stores and the backups keep every record.
MEANT_TO_GROW = {"index, MB", "ID filters, MB", "object stores, MB", "backups, MB"}

Figures = Counter[str]


def megabytes_in(folder: Path) -> int:
    blocks = 0
    for file in folder.rglob("*"):
        with suppress(FileNotFoundError):
            blocks += file.stat().st_blocks
    return blocks * 512 // 10**6


def gauges_of(lab: dict, node: dict) -> dict[str, int]:
    """The node's metrics that have no labels."""
    file = Path(lab["cluster"])
    cluster = json.loads(file.read_text())
    tls = ssl.create_default_context(cafile=file.parent / cluster["ca"])
    tls.load_cert_chain(*(file.parent / cluster["operator"][it] for it in ("cert", "key")))
    with closing(http.client.HTTPSConnection(node["api"], context=tls, timeout=60)) as connection:
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
    return {name: int(value) for name, value in re.findall(r"^(\w+) (\d+)$", text, re.MULTILINE)}


def sample(lab: dict, node: dict) -> Figures:
    process, data = Path(f"/proc/{node['pid']}"), Path(node["data"])
    status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
    if "RssAnon" not in status:
        raise ProcessLookupError(f"{node['name']} has ended")
    gauges = gauges_of(lab, node)
    filters = gauges["meridian_id_filter_bytes"]
    figures = {
        "memory, MB": (int(status["RssAnon"].split()[0]) * 1024 - filters) // 10**6,
        "heap, MB": (gauges["meridian_heap_bytes"] - filters) // 10**6,
        "ID filters, MB": filters // 10**6,
        "threads": int(status["Threads"]),
        "open files": len(list((process / "fd").iterdir())),
    }
    figures |= {f"{it.name}, MB": megabytes_in(it) for it in data.iterdir() if it.is_dir()}
    prefix = "witness's " if node["name"] == "witness" else ""
    return Counter({prefix + name: value for name, value in figures.items()})


def run_round(program: str, lab: dict, work: Path, ends: float) -> Figures:
    """Takes a backup, and returns the greatest figures from now until it and the round have ended."""
    take = [program, "backup", "take", "--cluster", lab["cluster"], "--to", str(work / "backups")]
    peaks = Figures()
    with subprocess.Popen(take, stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT) as backup:
        while backup.poll() is None or time.monotonic() < ends:
            for node in lab["nodes"]:
                peaks |= sample(lab, node)
            time.sleep(SAMPLE_EVERY_S)
    if backup.returncode:
        sys.exit("a backup has failed")
    peaks["object stores, MB"] = megabytes_in(work / "lab" / "object-stores")
    peaks["backups, MB"] = megabytes_in(work / "backups")
    return peaks


def soak(program: str, lab: dict, work: Path, rate: int, seconds: int) -> tuple[list[Figures], list[str]]:
    """Returns each quarter's figures, and what has failed. A slow answer is no failure here."""
    load = f"--rate {rate} --seconds {seconds} --accounts 100000 --confirmed --changes --cutoff-every 20"
    words = [program, "bench", "--json", "--cluster", lab["cluster"], *load.split()]
    quarters, began = [Figures() for _ in range(QUARTERS)], time.monotonic()
    with open(work / "bench.json", "w") as out:
        bench = subprocess.Popen(words, stdout=out, stderr=subprocess.DEVNULL)
    try:
        for number in range(ROUNDS):
            if bench.poll() is not None:
                break
            peaks = run_round(program, lab, work, began + seconds * (number + 1) / ROUNDS)
            quarters[number * QUARTERS // ROUNDS] |= peaks
            print(f"round {number + 1} of {ROUNDS}: {peaks['memory, MB']} MB of memory", flush=True)
        bench.wait()
    finally:
        bench.kill()
    report = json.loads((work / "bench.json").read_text() or "{}")
    failures = report.get("failures", [f"the benchmark gave no figures: {report}"])
    return quarters, failures + ["a promise was broken"] * bool(report.get("violations"))


def print_table(quarters: list[Figures]) -> bool:
    """Returns whether everything levels off that should."""
    is_level = True
    for name in sorted(set().union(*quarters)):
        values = [quarter[name] for quarter in quarters]
        grows = values[-1] > max(values[1] * GROWTH, values[1] + GROWTH_MIN)
        verdict = "levels off" if not grows else "grows, as it must" if name in MEANT_TO_GROW else "GROWS"
        is_level &= verdict != "GROWS"
        print(f"{name:<28}{''.join(f'{it:>8}' for it in values)}   {verdict}")
    return is_level


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--minutes", type=int, default=120, help="how long the load lasts [default: 120]")
    parser.add_argument("--rate", type=int, default=1000, help="payments a second [default: 1000]")
    arguments = parser.parse_args()
    program = arguments.program
    with tempfile.TemporaryDirectory() as folder:
        work = Path(folder)
        place = ["--dir", str(work / "lab")]
        try:
            up = [program, "lab", "up", "--json", "--keep-local", "64MB", *place]
            lab = json.loads(subprocess.check_output(up))
            quarters, failures = soak(program, lab, work, arguments.rate, arguments.minutes * 60)
        finally:
            subprocess.run([program, "lab", "down", *place], check=False, stdout=subprocess.DEVNULL)
    is_level = print_table(quarters)
    for failure in failures:
        print("failed:", failure)
    return int(not is_level or bool(failures))


if __name__ == "__main__":
    sys.exit(main())
