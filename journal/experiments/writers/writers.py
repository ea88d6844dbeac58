#!/usr/bin/env python3
"""Runs a drill, and says which threads wrote how much, and when. See README.md."""

import json
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

Written = dict[tuple[str, str, str], int]


def nodes(lab: str) -> list[tuple[Path, str]]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            command = (process / "cmdline").read_text()
            name = re.search(r"\0([ab])\d\0", command)
            if name and lab in command:
                found.append((process, name[1]))
    return found


def sample(lab: str, written: Written) -> None:
    for process, site in nodes(lab):
        with suppress(OSError):
            for thread in (process / "task").iterdir():
                name = (thread / "comm").read_text().strip().removeprefix("store-")
                written[site, name, thread.name] = int((thread / "io").read_text().split()[11])


def stolen_s() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / 100


def main(command: list[str]) -> None:
    written: Written = {}
    history: list[Written] = []
    stolen = stolen_s()
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile("w+") as output:
        arguments = [*command, "--json", "--keep", f"{folder}/lab"]
        with subprocess.Popen(arguments, stdout=output, stderr=subprocess.DEVNULL) as drill:
            while drill.poll() is None:
                time.sleep(1 - time.time() % 1)
                sample(folder, written)
                history.append(dict(written))
        output.seek(0)
        figures = json.load(output)
    history = history[-int(figures["seconds"]) - 6 :]
    totals: Counter[str] = Counter()
    for key, count in written.items():
        totals[f"{key[0]}.{key[1]}"] += (count - history[0].get(key, 0)) >> 20
    sums = [sum(it.values()) >> 20 for it in history]
    step = 1 + len(sums) // 30
    print(*command[2:3], f"steal={stolen_s() - stolen:.0f}", end=" ")
    wanted = "p50_ms p99_ms floor_p999_ms outage_ms recovered_ms catch_up_s removals violations"
    print(*(f"{key}={figures[key]}" for key in wanted.split() if key in figures), end=" ")
    print(*(f"{(figures[f'{it}_bytes_max'] or 0) / 1e9:.1f}GB" for it in ("node_rss", "lab_disk")))
    print(*figures["missed"], *figures["failures"], sep="; ")
    print(*(f"[{it['at_s']:.1f} {it['what'][:11]}]" for it in figures.get("events", [])[:12]))
    for it in figures["stalls"][:5]:
        delays = f"{it['max_ms']:.0f}/{it['floor_max_ms']:.0f}ms"
        print(f"({it['at_s']}+{it['seconds']} {it['over_20ms']}x {delays})", end="")
    print("\nMiB", *(f"{name}={count}" for name, count in totals.most_common(9)))
    print("MiB/s", *((sums[at] - sums[at - step]) // step for at in range(step, len(sums), step)))


if __name__ == "__main__":
    main(sys.argv[1:])
