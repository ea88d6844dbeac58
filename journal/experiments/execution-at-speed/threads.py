"""`threads.py PROGRAM ARGUMENTS...` runs a benchmark or a drill, and says how busy its threads were."""

import collections
import contextlib
import json
import re
import subprocess
import sys
import time
from pathlib import Path

SECONDS = 3
FIGURES = """final_per_s p50_ms p99_ms p999_ms floor_p50_ms floor_p999_ms cpu_us_per_transfer elections
violations surge_final_per_s surge_refusal_p50_ms surge_refusal_p99_ms"""


def seconds_run(root: int) -> dict[tuple[str, Path], float]:
    processes, threads = [root], {}
    for process in processes:
        with contextlib.suppress(OSError):
            for task in Path(f"/proc/{process}/task").iterdir():
                processes += map(int, (task / "children").read_text().split())
                name = re.sub(r"\d+$", "N", (task / "comm").read_text().strip())
                ran = int((task / "schedstat").read_text().split()[0]) / 1e9
                threads["generator" if process == root else name, task] = ran
    return threads


run = subprocess.Popen([*sys.argv[1:], "--json"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
next(line for line in run.stderr or [] if "transfers/s" in line)
time.sleep(1)
before = seconds_run(run.pid)
time.sleep(SECONDS)
cores = collections.defaultdict(list)
for thread, ran in seconds_run(run.pid).items():
    cores[thread[0]].append((ran - before.get(thread, 0)) / SECONDS)
result = json.loads(run.communicate()[0])
busy = (f"{name}={sum(it):.1f}/{max(it):.2f}" for name, it in cores.items() if sum(it) > 0.5)
print(*busy, *(result[it] for it in FIGURES.split() if it in result))
