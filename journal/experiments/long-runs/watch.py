"""Sends confirmed payments to a lab, and prints each node's memory and folders as the run goes on.

    MERIDIAN=PROGRAM watch.py memory PAYMENTS      as fast as they are answered
    MERIDIAN=PROGRAM watch.py cut RATE MINUTES     with the link between the sites cut
    MERIDIAN=PROGRAM watch.py holds HOLDS          it leaves them open, then posts them, and waits

It needs Go, and about 1.2 KB in TMPDIR for each payment. Every answer and the final balances are checked.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "testing/known_issues"))
from helpers.lab import Lab, until  # type: ignore[import-not-found]
from helpers.stress import NODES, Load, accounts, memory_mb, metric  # type: ignore[import-not-found]

STEPS = 10
FOLDERS = ["log", "checkpoints", "fallback", "index", "archive"]


def span(values: list[float]) -> str:
    return f"{min(values):.0f}-{max(values):.0f}"


def memory(lab: Lab) -> str:
    """The least and the greatest of the nodes, in MiB. The first two figures are without the filters."""
    heap, filters = (
        [(metric(lab, node, f"meridian_{name}_bytes") or 0) / 2**20 for node in NODES]
        for name in ("heap", "id_filter")
    )
    resident = [memory_mb(lab, node) - it for node, it in zip(NODES, filters, strict=True)]
    rest = [whole - it for whole, it in zip(heap, filters, strict=True)]
    return f"resident {span(resident)} heap {span(rest)} filters {span(filters)}"


def mebibytes(path: Path) -> int:
    words = subprocess.run(["du", "-sm", path], capture_output=True, text=True, check=False).stdout.split()
    return int(words[0]) if words else 0


def folders(lab: Lab, nodes: list[str]) -> str:
    data = [lab.dir / lab.node(node)["data"] for node in nodes]
    sizes = {name: [mebibytes(it / name) for it in data] for name in FOLDERS}
    rest = [mebibytes(it) - sum(size[place] for size in sizes.values()) for place, it in enumerate(data)]
    return " ".join(f"{name} {max(size)}" for name, size in {**sizes, "rest": rest}.items())


def made(load: Load) -> int:
    return int(load.lines[-1]["made"])


def main(kind: str, count: int, minutes: int = 0) -> None:
    flags: dict[str, int | str] = {"banks": 12, "direct": True, "feeds": False, "hold": 60, "tick": 20}
    flags |= {"seconds": 10_000, "rate": 1_000_000, "backlog": 8000, "total": count}
    # Each partition keeps 512 MiB of log for an absent peer. With two, a slow run reaches that bound.
    with Lab(accounts(12), "--partitions", 2 if kind == "cut" else 6) as lab:
        if kind == "cut":
            lab.do("cut", "a:b")
            site = until(lambda: lab.status().get("grant"))
            flags |= {"rate": count, "total": count * 60 * minutes, "nodes": f"{site}1,{site}2,{site}3"}
        if kind == "holds":
            flags |= {"nopost": True, "direct": False, "hold": 3000, "total": count + 1, "rate": 20_000}
        with Load(lab, **flags) as load:
            began, total = time.monotonic(), int(flags["total"])
            for step in range(1, STEPS + 1):
                wanted = total * step // STEPS - (kind == "holds") * 50_000
                while load.reader.is_alive() and made(load) < wanted:
                    time.sleep(0.2)
                line = f"{time.monotonic() - began:4.0f} s {made(load) / 1e6:4.1f} M {memory(lab)}"
                if kind == "cut":
                    groups = {"a": NODES[:3], "b": NODES[3:], "witness": ["witness"]}
                    line += "".join(f"\n    {name}: {folders(lab, it)}" for name, it in groups.items())
                print(line, flush=True)
            if kind == "holds":
                load.say("rate 0")
                time.sleep(20)
                print("open", made(load), memory(lab), flush=True)
                load.say(f"post 0 {total}")
                for _ in range(8):
                    time.sleep(30)
                    print("open", metric(lab, "a1", "meridian_holds_open"), memory(lab), flush=True)
            print(load.finish(stop=kind == "holds"))
        if kind == "cut":
            lab.do("heal")
            print("normal:", until(lambda: lab.status().get("mode") == "normal", 120, 1))
            time.sleep(30)
            print("healed:", folders(lab, NODES))
        logs = "".join(it.read_text() for it in lab.dir.rglob("*.log") if it.is_file())
        print("returns of memory:", logs.count("returned unused memory"))


main(sys.argv[1], *map(int, sys.argv[2:]))
