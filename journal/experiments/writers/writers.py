#!/usr/bin/env python3
"""Runs a drill, and says which threads wrote how much, and when. See README.md."""

import json
import os
import re
import subprocess
import sys
import tempfile
import threading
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


def probe(device: Path, stalls: list[tuple[float, float, str]]) -> None:
    """Times small fsyncs, and notes what the disk did during each slow one."""
    with tempfile.TemporaryFile() as file:
        while True:
            before, began = device.read_text().split(), time.time()
            os.pwrite(file.fileno(), bytes(4096), 0)
            os.fdatasync(file.fileno())
            took = time.time() - began
            time.sleep(0.005)
            if took > 0.012:
                after = device.read_text().split()
                did = [int(new) - int(old) for new, old in zip(after, before, strict=True)]
                read, wrote, discarded = (did[field] >> 11 for field in (2, 6, 13))
                stalls.append((took, began, f"r{read}w{wrote}d{discarded}f{did[16]}"))


def main(command: list[str]) -> None:
    written: Written = {}
    history: list[Written] = []
    stolen = stolen_s()
    stalls: list[tuple[float, float, str]] = []
    disk = Path(tempfile.gettempdir()).stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(disk)}:{os.minor(disk)}/stat")
    threading.Thread(target=probe, args=(device, stalls), daemon=True).start()
    seen: set[Path] = set()
    started: list[tuple[int, float]] = []
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile("w+") as output:
        arguments = [*command, "--json", "--keep", f"{folder}/lab"]
        with subprocess.Popen(arguments, stdout=output, stderr=subprocess.DEVNULL) as drill:
            while drill.poll() is None:
                time.sleep(1 - time.time() % 1)
                sample(folder, written)
                history.append(dict(written))
                running = {process for process, _ in nodes(folder)}
                if len(seen) >= 6 and running - seen:
                    started.append((len(history), time.time()))
                seen |= running
        output.seek(0)
        figures = json.load(output)
    first, origin = started[0]
    history = history[first - 2 : first + int(figures["seconds"])]
    totals: Counter[str] = Counter()
    for key, count in written.items():
        totals[f"{key[0]}.{key[1]}"] += (count - history[0].get(key, 0)) >> 20
    sums = [sum(it.values()) >> 20 for it in history]
    step = 1 + len(sums) // 16
    print(*command[2:3], f"steal={stolen_s() - stolen:.0f}", end=" ")
    wanted = "p50_ms p99_ms floor_p999_ms outage_ms recovered_ms catch_up_s removals violations"
    print(*(f"{key}={figures[key]}" for key in wanted.split() if key in figures), end=" ")
    print(*(f"{(figures[f'{it}_bytes_max'] or 0) / 1e9:.1f}GB" for it in ("node_rss", "lab_disk")))
    print(*figures["missed"], *figures["failures"], sep="; ")
    print(*(f"[{it['at_s']:.1f} {it['what'][:11]}]" for it in figures.get("events", [])[:12]))
    for it in figures["stalls"][:5]:
        delays = f"{it['max_ms']:.0f}/{it['floor_max_ms']:.0f}ms"
        print(f"({it['at_s']}+{it['seconds']} {it['over_20ms']}x {delays})", end="")
    stalls = [it for it in stalls if -2 < it[1] - origin < figures["seconds"]]
    slowest = sorted(sorted(stalls)[-9:], key=lambda it: it[1])
    print(f"\n{len(stalls)} slow fsyncs:", end=" ")
    print(*(f"{at - origin:.1f}:{took * 1e3:.0f}ms:{did}" for took, at, did in slowest))
    print("MiB", *(f"{name}={count}" for name, count in totals.most_common(9)))
    print("MiB/s", *((sums[at] - sums[at - step]) // step for at in range(step, len(sums), step)))


if __name__ == "__main__":
    main(sys.argv[1:])
