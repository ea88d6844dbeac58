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


def sample(lab: str, written: Written, ran: Written) -> None:
    for process, site in nodes(lab):
        with suppress(OSError):
            for thread in (process / "task").iterdir():
                name = (thread / "comm").read_text().strip().removeprefix("store-")
                written[site, name, thread.name] = int((thread / "io").read_text().split()[11])
                ran[site, name, thread.name] = int((thread / "schedstat").read_text().split()[0])


def held_mib(lab: str) -> Counter[str]:
    """What each kind of file takes in each site. A file with two names counts once."""
    files = {}
    for path in sorted(Path(lab).glob("lab/nodes/[ab]?/data/*/**/*"), reverse=True):
        with suppress(OSError):
            node, _, kind = path.relative_to(lab).parts[2:5]
            files[path.stat().st_ino] = (f"{node[0]}.{kind[:5]}", path.stat().st_size >> 20)
    return sum((Counter({kind: size}) for kind, size in files.values()), Counter())


def growth(history: list[Written], unit: int) -> list[str]:
    totals: Counter[str] = Counter()
    for key, count in history[-1].items():
        totals[f"{key[0]}.{key[1].rstrip('0123456789')}"] += count - history[0].get(key, 0)
    return [f"{name}={count // unit}" for name, count in totals.most_common(10)]


def rates(history: list[Written], prefix: str, unit: int) -> list[int]:
    sums = [sum(n for key, n in it.items() if ".".join(key).startswith(prefix)) for it in history]
    step = 1 + len(sums) // 20
    return [(sums[at] - sums[at - step]) // step // unit for at in range(step, len(sums), step)]


def note_waits(lab: str, waits: Counter[str]) -> None:
    """Counts the threads that wait for the disk, every 50 ms until the next whole second."""
    threads = [(site, it) for process, site in nodes(lab) for it in process.glob("task/*/stat")]
    wanted = re.compile(r"store-(append|log|log-read|log-files|checkpoin|index|fetch)\) (.)")
    threads = [(site, it) for site, it in threads if wanted.search(it.read_text())]
    second = int(time.time())
    while time.time() < second + 1:
        time.sleep(0.05)
        for site, stat in threads:
            if (found := wanted.search(stat.read_text())) and found[2] == "D":
                waits[f"{site}.{found[1]}"] += 1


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
    ran: Written = {}
    history: list[Written] = []
    cpu: list[Written] = []
    held: Counter[str] = Counter()
    waits: Counter[str] = Counter()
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
                with suppress(OSError):
                    note_waits(folder, waits if started else Counter())
                sample(folder, written, ran)
                history.append(dict(written))
                cpu.append(dict(ran))
                if started and len(history) % 5 == 0:
                    with suppress(OSError):
                        held = max(held, held_mib(folder), key=Counter.total)
                running = {process for process, _ in nodes(folder)}
                if len(seen) >= 6 and running - seen:
                    started.append((len(history), time.time()))
                seen |= running
        output.seek(0)
        figures = json.load(output)
    first, origin = started[0]
    history, cpu = (it[first - 2 : first + int(figures["seconds"])] for it in (history, cpu))
    print(*command[2:3], f"steal={stolen_s() - stolen:.0f}", end=" ")
    wanted = "p50_ms p99_ms floor_p999_ms outage_ms p99_ms_by_10s catch_up_s removals violations"
    print(*(f"{key}={figures[key]}" for key in wanted.split() if key in figures), end=" ")
    print(*(f"{(figures[f'{it}_bytes_max'] or 0) / 1e9:.1f}GB" for it in ("node_rss", "lab_disk")))
    print(*figures["missed"], *figures["failures"], sep="; ")
    print(*(f"[{it['at_s']:.1f} {it['what'][:11]}]" for it in figures.get("events", [])[:12]))
    for it in figures["stalls"][:9]:
        delays = f"{it['max_ms']:.0f}/{it['floor_max_ms']:.0f}ms"
        print(f"({it['at_s']}+{it['seconds']} {it['over_20ms']}x {delays})", end="")
    stalls = [it for it in stalls if -2 < it[1] - origin < figures["seconds"]]
    slowest = sorted(sorted(stalls)[-9:], key=lambda it: it[1])
    print(f"\n{len(stalls)} slow fsyncs:", end=" ")
    print(*(f"{at - origin:.1f}:{took * 1e3:.0f}ms:{did}" for took, at, did in slowest))
    print("MiB", *growth(history, 1 << 20))
    print("MiB/s", *rates(history, "", 1 << 20))
    print("b.append", *rates(history, "b.append", 1 << 20))
    print("b.log", *rates(history, "b.log.", 1 << 20))
    print("waits s", *(f"{name}={count // 20}" for name, count in waits.most_common(8)))
    print("CPU s", *growth(cpu, 10**9))
    print("b.execution %", *rates(cpu, "b.execution.", 10**7))
    print("held", *(f"{kind}={size}" for kind, size in sorted(held.items())))


if __name__ == "__main__":
    main(sys.argv[1:])
