"""Runs a command that makes a lab in LAB, and prints each second's work of the disk and threads.

usage: trace.py LAB COMMAND...
"""

import contextlib
import os
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path


def threads(lab: str) -> dict[str, tuple[str, int, int]]:
    """For each thread: its site and name, the bytes that it has dirtied, and its ticks."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            line = (process / "cmdline").read_text()
            if lab not in line or "trace.py" in line:
                continue
            site = line.partition("--name\0")[2][:1] or "g"
            for task in (process / "task").iterdir():
                name, rest = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                written = int((task / "io").read_text().split()[9 if "/shm" not in lab else 3])
                name = name.removeprefix("store-").rstrip("-0123456789")[:7]
                found[task.name] = (f"{site}.{name}", written, sum(map(int, rest.split()[11:13])))
        except (OSError, IndexError):
            pass
    return found


def sizes(lab: str) -> Counter[str]:
    total: Counter[str] = Counter()
    for folder, _, files in os.walk(lab):
        parts = Path(folder).relative_to(lab).parts
        kind = next((it for it in parts if it in ("log", "wal", "fallback", "checkpoints")), None)
        site = next((it[0] for it in parts if it in ("a1", "a2", "a3", "b1", "b2", "b3", "witness")), None)
        if kind is None or site is None:
            continue
        for name in files:
            with contextlib.suppress(OSError):
                total[f"{site}.{kind[:3]}"] += os.stat(f"{folder}/{name}").st_size
    return total


def probe(path: str, times: list[float]) -> None:
    file = os.open(path, os.O_CREAT | os.O_WRONLY)
    os.unlink(path)
    while True:
        began = time.monotonic()
        os.pwrite(file, bytes(4096), 0)
        os.fdatasync(file)
        times.append(time.monotonic() - began)
        time.sleep(0.01)


def counters() -> list[int]:
    disk = Path("/sys/block/vda/stat").read_text().split()
    return [int(it) for it in disk + Path("/proc/stat").read_text().split()[1:9]]


def main() -> None:
    lab = sys.argv[1]
    times: list[float] = []
    threading.Thread(target=probe, args=(lab + ".probe", times), daemon=True).start()
    command = subprocess.Popen(sys.argv[2:])
    before, counted, held = threads(lab), counters(), sizes(lab)
    while command.poll() is None:
        time.sleep(1 - time.time() % 1)
        now, counts, holds = threads(lab), counters(), sizes(lab)
        written: Counter[str] = Counter()
        ticks: Counter[str] = Counter()
        busiest = (0, "")
        for task, (name, dirtied, used) in now.items():
            _, old_dirtied, old_used = before.get(task, (name, 0, 0))
            written[name] += dirtied - old_dirtied >> 20
            ticks[name[0]] += used - old_used
            busiest = max(busiest, (used - old_used, name))
        d = [new - old for new, old in zip(counts, counted, strict=False)]
        syncs, times[:] = sorted(times) or [0], []
        print(
            f"T {int(time.time()) - 1}",
            f"sync {syncs[len(syncs) // 2] * 1e3:.1f}/{syncs[-1] * 1e3:.0f}",
            f"w{d[6] >> 11} r{d[2] >> 11} d{d[13] >> 11}/{d[11]}/{d[14]} f{d[15]}/{d[16]}",
            f"cpu{ticks['a'] // 100}+{ticks['b'] // 100}",
            f"sys{d[19] // 100} idle{(d[20] + d[21]) // 100} st{d[24]}",
            f"({busiest[1]} {busiest[0]}%)",
            *(f"{name}{mib}" for name, mib in written.most_common(6) if mib >= 30),
            *(f"[{it}{holds[it] - held[it] >> 20}]" for it in held if held[it] - holds[it] > 60 << 20),
            flush=True,
        )
        before, counted, held = now, counts, holds


main()
