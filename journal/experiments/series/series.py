#!/usr/bin/env python3
"""Runs a series of benchmarks and drills, and prints one line for each. See README.md."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

FIELDS = {
    "seed": "seed",
    "p99_ms_by_10s": "by10",
    "load_s": "open",
    "seconds": "s",
    "final_per_s": "rate",
    "p50_ms": "p50",
    "p99_ms": "p99",
    "p999_ms": "p999",
    "max_ms": "max",
    "over_20ms": "over",
    "over_20ms_unexplained": "unexpl",
    "worst_10s_p99_ms": "w10",
    "worst_1s_p99_ms": "w1",
    "read_worst_10s_p99_ms": "rw10",
    "post_p50_ms": "post50",
    "post_p99_ms": "post99",
    "void_p99_ms": "void99",
    "hold_to_feed_p50_ms": "feed50",
    "hold_to_feed_p99_ms": "feed99",
    "sent_late_p99_ms": "late",
    "floor_p50_ms": "floor",
    "floor_p999_ms": "floor999",
    "cpu_us_per_transfer": "cpu",
    "disk_bytes_written_per_transfer": "bytes",
    "node_rss_bytes_max": "rss",
    "link_mbit_per_s": "link",
    "elections": "el",
    "removals": "rem",
    "grants": "gr",
    "outage_ms": "gap",
    "outage_began_s": "gap_at",
    "slow_ms": "slow",
    "recovered_ms": "calm",
    "catch_up_s": "catch_up",
    "restart_s": "restart",
    "surge_offered_per_s": "surge_offered",
    "surge_final_per_s": "surge_final",
    "surge_refusal_p50_ms": "refusal50",
    "surge_refusal_p99_ms": "refusal99",
    "calm_after_ms": "calm_after",
    "stop_s": "stop",
    "migrate_s": "migrate",
    "switch_ms": "switch",
    "unanswered": "unanswered",
    "violations": "VIOLATIONS",
}


def short(value: Any) -> str:
    if isinstance(value, float):
        return f"{value:.2f}" if value < 10 else f"{value:.1f}"
    return str(value).replace(" ", "")


def describe(figures: dict[str, Any]) -> str:
    words = [f"{name}={short(figures[key])}" for key, name in FIELDS.items() if key in figures]
    words += [f"[{it['at_s']:.1f} {it['what']}]" for it in figures.get("events", [])[:4]]
    for it in figures.get("stalls", [])[:3]:
        words.append(f"({it['at_s']}s {it['over_20ms']}x {it['max_ms']:.0f}ms {it['cause']})")
    words += [f"MISSED:{it[:110]}" for it in figures["missed"][:3]]
    words += [f"FAILED:{it[:200]}" for it in figures["failures"][:2]]
    if figures["violations"]:
        words.append(json.dumps(figures["verdict"])[:1500])
    return " ".join(words)


def stolen_s() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def run(program: str, arguments: list[str], timeout_s: float) -> str:
    command = [program, *arguments, "--json"]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as child:
        try:
            output, errors = child.communicate(timeout=timeout_s)
        except subprocess.TimeoutExpired as expired:
            # The lab's watchdog then ends the nodes.
            child.send_signal(signal.SIGKILL)
            time.sleep(3)
            return f"UNFINISHED: {(expired.stderr or b'')[-200:]!r}"
    try:
        return describe(json.loads(output))
    except (ValueError, KeyError):
        return f"ERROR {child.returncode}: {output[-200:]!r} {errors[-300:]!r}"


def main(program: str, end: str, series: str) -> None:
    for item in filter(str.strip, series.split(";")):
        timeout, *arguments = item.split()
        began, stolen = time.time(), stolen_s()
        left_s = float(end) - began
        if left_s < float(timeout) / 3:
            print(*arguments, ": not run, for lack of time", flush=True)
            continue
        line = run(program, arguments, min(float(timeout), left_s))
        spent = f"wall={time.time() - began:.0f} steal={stolen_s() - stolen:.0f}"
        print(*arguments, ":", spent, line, flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
