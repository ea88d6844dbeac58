"""Keeps a running lab's threads on chosen cores, to show what they lose by sharing one machine."""

import contextlib
import json
import os
import re
import threading
from pathlib import Path

# With `apart` each node has four cores, as if it had a machine. Otherwise each of these threads has one core.
PLANS = {"apart": [], "pin1": ["execution"], "pin3": ["execution", "api", "main"]}
CORES_A_NODE = 4


def children() -> list[int]:
    lists = Path("/proc/self/task").glob("*/children")
    return [int(child) for it in lists for child in it.read_text().split()]


def place(plan: str | None, lab: Path) -> None:
    """Without a plan, every thread may use every core again."""
    state = json.loads((lab / "state.json").read_text())
    nodes = [it["pid"] for name, it in state["processes"].items() if re.fullmatch(r"[ab]\d+", name)]
    others = [state["relay"]["pid"], state["processes"]["witness"]["pid"], *children()]
    kinds = PLANS[plan] if plan else []
    each = (len(kinds) or CORES_A_NODE) if plan else 0
    # The last core takes the disk's interrupts, and the nodes keep off it by themselves.
    cores = sorted(os.sched_getaffinity(0))[:-1]
    for number, process in enumerate(nodes + others):
        own = cores[number * each : (number + 1) * each] if process in nodes else []
        for task in Path(f"/proc/{process}/task").iterdir():
            with contextlib.suppress(OSError):
                kind = "main" if task.name == str(process) else (task / "comm").read_text().strip()
                allowed = cores[len(nodes) * each :]
                if own and not kinds:
                    allowed = own
                elif own and kind in kinds:
                    allowed = [own[kinds.index(kind)]]
                os.sched_setaffinity(int(task.name), allowed)


def has_begun_its_load(process: int) -> bool:
    return any(it.read_text().startswith("load-feeds") for it in Path(f"/proc/{process}/task").glob("*/comm"))


def keep_placed(plan: str, lab: Path, is_over: threading.Event) -> None:
    """It waits for the feeds' readers, because the generator sizes itself by the cores that it finds."""
    while not is_over.wait(0.25):
        # Threads, and the lab itself, come and go.
        with contextlib.suppress(OSError, KeyError):
            if any(map(has_begun_its_load, children())):
                place(plan, lab)
