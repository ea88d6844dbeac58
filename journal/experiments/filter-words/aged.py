"""Measures how many new random IDs a lab answers a second once its ID filters have outgrown their memory.

    MERIDIAN=NEW_PROGRAM aged.py OLD_PROGRAM

In this scale model each node has 1 MiB for filters, and a disk of 500 reads a second with no cache.
The old program writes the history, and both are then measured on it. It needs Go.
"""

import json
import struct
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "testing/known_issues"))
from helpers.lab import MERIDIAN, Lab  # type: ignore[import-not-found]
from helpers.stress import NODES, Load, accounts  # type: ignore[import-not-found]

READS_A_SECOND, SECONDS, WARM_UP = 500, 12, 4
FLAGS = {"banks": 12, "feeds": False, "tick": 10, "rate": 1_000_000}


def restart(lab: Lab, program: str) -> None:
    lab.do("down")
    lab.program = program
    (lab.dir / "lab.json").write_text(json.dumps({**lab.file, "filter_memory_mib": 1}))
    lab.do("up")
    time.sleep(3)


def limit_reads(lab: Lab, nanoseconds: int) -> None:
    """The lab has no command for this. The layout is that of `struct settings` in testing/lab/src/disk.c."""
    for node in NODES:
        with open(lab.dir / "disk-faults" / node, "r+b") as settings:
            settings.seek(24)
            settings.write(struct.pack("q", nanoseconds))


def measure(lab: Lab) -> tuple[int, str]:
    """Returns how many IDs it has added, and the result."""
    limit_reads(lab, 10**9 // READS_A_SECOND)
    with Load(lab, backlog=400, backoff=20, seconds=WARM_UP + SECONDS, **FLAGS) as load:
        end = load.finish(stop=False)
        rate = load.sum("settled", WARM_UP, WARM_UP + SECONDS) / SECONDS
    limit_reads(lab, 0)
    return end["made"], f"{rate:.0f} a second (wrong: {end['wrong']})"


with Lab(accounts(12), "--partitions", 1, program=sys.argv[1]) as lab:
    made = 0
    for ids in (1_000_000, 2_000_000, 4_000_000, 8_000_000):
        restart(lab, sys.argv[1])
        with Load(lab, backlog=8000, total=ids - made, seconds=3000, **FLAGS) as load:
            made += load.finish(stop=False)["made"]
        line = f"{made / 1e6:.1f} million IDs, {8 * 2**20 / made:.1f} bits for each:"
        for name, program in (("old", sys.argv[1]), ("new", MERIDIAN)):
            restart(lab, program)
            more, result = measure(lab)
            made, line = made + more, f"{line} {name} {result}"
        print(line, flush=True)
