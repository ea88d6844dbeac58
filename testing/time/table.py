#!/usr/bin/env python3
"""Runs one benchmark in a lab, and says where its time went.

    testing/time/table.py [--show PART,...] target/release/meridian bench --confirmed

The parts are `figures`, `threads`, `phases`, `shares`, `functions`, `stalls` and `disk`.
README.md says what each needs.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import disk
import phases
import samples

PARTS = ["figures", "threads", "phases", "shares", "functions", "stalls", "disk"]
LOAD_IS_RUNNING = re.compile(r"\s*(\d+) s .*transfers/s")
STEPS = ["hold", "post", "return", "hold_to_feed", "post_to_feed"]


def run(command: list[str], work: Path, is_traced: bool, is_sampled: bool) -> dict:
    (work / "phases").mkdir()
    environment = os.environ | ({"MERIDIAN_PHASES": str(work / "phases")} if is_traced else {})
    seconds = int(command[command.index("--seconds") + 1]) if "--seconds" in command else 60
    sampler, last_line = None, ""
    with open(work / "figures.json", "w") as figures:
        words = [*command, "--json", "--keep", str(work / "lab")]
        bench = subprocess.Popen(words, stdout=figures, stderr=subprocess.PIPE, text=True, env=environment)
        for last_line in bench.stderr or []:
            if is_sampled and not sampler and (running := LOAD_IS_RUNNING.match(last_line)):
                sampler = samples.record(work, seconds - int(running[1]) - 1)
        bench.wait()
    if sampler:
        sampler.wait()
    report = json.loads((work / "figures.json").read_text() or "{}")
    if "p50_ms" not in report:
        sys.exit(f"the run gave no figures: {report or last_line}")
    return report


def describe(report: dict) -> str:
    def numbers(*names: str) -> str:
        return "/".join("-" if report.get(it) is None else f"{report[it]:.1f}" for it in names)

    def times(prefix: str) -> str:
        return numbers(*(f"{prefix}{it}_ms" for it in ("p50", "p99", "p999", "max")))

    lines = [
        f"{report['final_per_s']} of {report['offered_per_s']}/s, {report['cpu_us_per_transfer']} us, "
        f"{report['disk_bytes_written_per_transfer']} B, link {report['link_mbit_per_s']}, "
        f"{report['node_rss_bytes_max'] / 1e9:.1f} GB, seed {report['seed']}",
        f"p50/p99/p99.9/max {times('')}; p99 by 10 s {[round(it or 0) for it in report['p99_ms_by_10s']]}, "
        f"worst {numbers('worst_10s_p99_ms')}; over 20 ms {report['over_20ms']}, "
        f"unexplained {report.get('over_20ms_unexplained')}",
        f"floor {numbers('floor_p50_ms', 'floor_p999_ms')}; read p99 {numbers('read_p99_ms')}; "
        f"sent late p99 {numbers('sent_late_p99_ms')}; retries {report['retries']}, "
        f"elections {report['elections']}, removals {report['removals']}, "
        f"violations {report['violations']} {report['failures'] or ''}",
    ]
    if "hold_p50_ms" in report:
        lines += [
            "; ".join(f"{step} {times(step + '_')}" for step in STEPS[1:]),
            f"worst 10 s {numbers(*(f'{it}_worst_10s_p99_ms' for it in ('post', 'void', 'return')))}; "
            f"open {report['open_holds_max']}, expired {report['expired_though_prompt']}",
        ]
    if "outage_ms" in report:
        names = ["outage_ms", "slow_ms", "recovered_ms", "catch_up_s", "worst_1s_p99_ms"]
        lines += [", ".join(f"{it} {report.get(it)}" for it in names), f"missed {report['missed']}"]
    return "\n".join(lines)


def describe_threads(report: dict) -> str:
    """Each thread's percentages of a core: busy, and then ready to run without a core."""
    lines = []
    for process, threads in report["threads"].items():
        busiest = [it for it in threads[:5] if it["busy"] >= 0.04]
        words = (f"{it['name'][:10]} {it['busy'] * 100:.0f}+{it['queued'] * 100:.0f}" for it in busiest)
        lines.append(f"{process} {sum(it['busy'] for it in threads):.1f}: {', '.join(words)}")
    return "\n".join(lines)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--show", default="figures,threads", type=lambda it: it.split(","))
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    parts = set(arguments.show)
    if not arguments.command or not parts <= set(PARTS):
        parser.error("give a command, and only parts that exist")
    with tempfile.TemporaryDirectory() as folder:
        work = Path(folder)
        is_traced, is_sampled = (
            parts & {"phases", "stalls", "disk"},
            parts & {"shares", "functions", "stalls"},
        )
        device = disk.Disk(work)
        report = run(arguments.command, work, bool(is_traced), bool(is_sampled))
        device.is_over.set()
        trace = phases.Trace(work / "phases")
        profile = samples.Profile(work) if is_sampled else samples.Profile(None)
        describers = {
            "figures": lambda: describe(report),
            "threads": lambda: describe_threads(report),
            "phases": trace.describe,
            "shares": profile.describe_shares,
            "functions": profile.describe_functions,
            "disk": lambda: trace.describe_disk(device),
            "stalls": lambda: trace.describe_stalls(profile, device, report.get("stalls", [])),
        }
        for part in arguments.show:
            print(describers[part]())
    return int(bool(report["violations"] or report["failures"]))


if __name__ == "__main__":
    sys.exit(main())
