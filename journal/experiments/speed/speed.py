#!/usr/bin/env python3
"""Runs named benchmarks, each in a new lab and with a new seed, and prints one dense line for each.

    speed.py [--in-turn] PROGRAM ITEM...

README.md describes the items.
"""

import argparse
import json
import mmap
import os
import re
import shlex
import sys
import tempfile
import threading
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import cores

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "testing/time"))
import phases  # type: ignore[import-not-found]
import samples  # type: ignore[import-not-found]
import table  # type: ignore[import-not-found]

Report = dict[str, Any]

BENCHMARKS = {
    "grpc": "bench --confirmed",
    "http": "bench --confirmed --protocol http",
    "caps": "bench --confirmed --caps",
    "60k": "bench --confirmed --rate 60000",
    "100k": "bench --confirmed --rate 100000",
    "plain": "bench",
    "250k": "bench --rate 250000",
    "500k": "bench --rate 500000",
    "batches": "bench --batch 100",
    "payrolls": "bench --payrolls ordered",
    "lookups": "bench --feeds --flood 200000",
    "twelve": "bench --machines 6",
    "light": "bench --rate 200",
    "site-loss": "drill site-loss --confirmed",
    "rejoin": "drill rejoin --confirmed",
}
SIZES = {"small": "--accounts 3000000 --seconds 12", "tiny": "--accounts 1000000 --seconds 11"}


def withheld_s() -> float:
    """The CPU time that the hypervisor has withheld from this machine since it started."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def nodes_of(report: Report) -> dict[str, list[dict[str, Any]]]:
    return {name: it for name, it in report["threads"].items() if re.fullmatch(r"[ab]\d+", name)}


def kind_of(thread: str) -> str:
    if thread.startswith("meridian"):
        return "repl"
    if thread.startswith("store-"):
        return "log" if thread == "store-log" else "store"
    return re.sub(r"-?\d+$", "", thread).replace("execution", "exec")


def summary(report: Report) -> str:
    def ms(*names: str) -> str:
        return "/".join("-" if report.get(it) is None else f"{report[it]:.1f}" for it in names)

    rate = report["final_per_s"]
    words = [f"{rate}/s", f"p50/99/99.9 {ms('p50_ms', 'p99_ms', 'p999_ms')}"]
    steps = ["hold_", "post_", "void_", "return_"] if "hold_p50_ms" in report else [""]
    words.append("worst10s " + ms(*(f"{it}worst_10s_p99_ms" for it in steps)))
    if "hold_p50_ms" in report:
        words.append(f"feeds {ms('hold_to_feed_p99_ms', 'post_to_feed_p99_ms')}")
    words.append(f"read {ms('read_p50_ms', 'read_p99_ms')}")
    spent: dict[str, float] = defaultdict(float)
    for thread in (it for threads in nodes_of(report).values() for it in threads):
        spent[kind_of(thread["name"])] += thread["busy"] * 1e6 / rate
    kinds = " ".join(f"{kind} {us:.0f}" for kind, us in sorted(spent.items()) if us >= 1)
    busiest = max(
        (it["busy"] for threads in nodes_of(report).values() for it in threads if it["name"] == "execution"),
        default=0,
    )
    words.append(f"{report['cpu_us_per_transfer']:.0f}us ({kinds}) busiest exec {busiest * 1e6 / rate:.1f}us")
    for process in ("load", "relay"):
        words.append(f"{process} {sum(it['busy'] for it in report['threads'].get(process, [])):.1f}c")
    words.append(f"{report['disk_bytes_written_per_transfer']}B floor {ms('floor_p50_ms', 'floor_p999_ms')}")
    words.append(f"late {ms('sent_late_p99_ms')} retries {report['retries']}")
    if "outage_ms" in report:
        words.append(f"outage {report['outage_ms']} caught up {report.get('catch_up_s')}")
        words.append(f"by10s {[round(it or 0) for it in report['p99_ms_by_10s']]} 1s {ms('worst_1s_p99_ms')}")
    bad = [report["violations"], report["unanswered"], report.get("expired_though_prompt", 0)]
    words.append(f"wrong/unanswered/expired {'/'.join(map(str, bad))} seed {report['seed']}")
    return " ".join(words + report["failures"])


def threads(report: Report) -> str:
    """For the leader, a follower, the generator and the relay: % busy + % without a core @ wake-ups a ms."""
    nodes = sorted(nodes_of(report), key=lambda name: -sum(it["busy"] for it in report["threads"][name]))
    lines = []
    for process in [nodes[0], nodes[2], "load", "relay"]:
        words = (
            f"{kind_of(it['name'])} {it['busy'] * 100:.0f}+{it['queued'] * 100:.0f}"
            f"@{it['wakeups_per_s'] / 1e3:.1f}"
            for it in report["threads"][process][: 10 if process == "load" else 7]
            if it["busy"] >= 0.04
        )
        lines.append(f"{process}: {', '.join(words)}")
    return "\n".join(lines)


def symbols(profile: samples.Profile, kinds: list[str]) -> Iterator[str]:
    """The costliest functions of each kind of thread, over all nodes. The kernel's time is in capitals."""
    for kind in kinds:
        names = Counter(
            it.function if it.kind == "computing" else it.kind.upper()
            for node, taken in profile.samples.items()
            for it in taken
            if re.fullmatch(r"[ab]\d+", node) and kind_of(it.thread).startswith(kind)
        )
        top = names.most_common(48 // len(kinds))
        yield f"{kind}: " + ", ".join(f"{name[-24:]} {100 * n / names.total():.1f}" for name, n in top)


def run(program: str, item: str) -> bool:
    label, *words = shlex.split(item)
    name, *parts = label.split("+")
    settings = dict(it.split("=", 1) for it in words if re.match(r"[A-Z_]+=", it))
    options = [it for it in words if not re.match(r"[A-Z_]+=", it)]
    command = [program, *BENCHMARKS[name].split(), *options]
    for size in set(parts) & set(SIZES):
        command += SIZES[size].split()
    kinds = [it.removeprefix("perf:") for it in parts if it.startswith("perf:")]
    before, environment = withheld_s(), dict(os.environ)
    os.environ.update(settings)
    with tempfile.TemporaryDirectory() as folder:
        work, is_over = Path(folder), threading.Event()
        for plan in set(parts) & set(cores.PLANS):
            threading.Thread(target=cores.keep_placed, args=(plan, work / "lab", is_over)).start()
        try:
            report = table.run(command, work, "phases" in parts, bool(kinds))
        except (SystemExit, json.JSONDecodeError) as error:
            print(f"{item}: FAILED {str(error)[:300]}")
            return False
        finally:
            is_over.set()
            os.environ.clear()
            os.environ.update(environment)
        print(f"{item}: {summary(report)} withheld {withheld_s() - before:.1f}s", flush=True)
        if "threads" in parts:
            print(threads(report))
        if "phases" in parts:
            print("\n".join(phases.Trace(work / "phases").describe().splitlines()[1:-2]))
        if kinds:
            print("\n".join(symbols(samples.Profile(work), kinds)))
    return not (report["violations"] or report["failures"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--in-turn", action="store_true", help="run only the next item at each call")
    parser.add_argument("--touch", type=int, metavar="GB", help="first touch this much memory")
    parser.add_argument("program")
    parser.add_argument("items", nargs="*")
    arguments = parser.parse_args()
    if arguments.touch:
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | mmap.MAP_POPULATE
        mmap.mmap(-1, arguments.touch << 30, flags=flags).close()
    items = arguments.items
    if arguments.in_turn:
        counter = Path(f"{arguments.program}.turn")
        turn = int(counter.read_text()) if counter.exists() else 0
        counter.write_text(str(turn + 1))
        items = items[turn % len(items)].split(";")
    return int(not all([run(arguments.program, it) for it in items]))


if __name__ == "__main__":
    sys.exit(main())
