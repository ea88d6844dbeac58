"""Samples a lab's threads with `perf`, and sorts their time by what they were doing."""

import json
import os
import re
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

HZ = 499
# The first kind with a frame in a sample's kernel stack takes it.
KINDS = {
    "sending": re.compile(r"tcp_|sock_|net_rx|ip_"),
    "disk": re.compile(r"ext4|fsync|blk_|iomap|filemap|xfs_|shmem"),
    "memory": re.compile(r"page_fault|mmap|munmap|madvise"),
    "waking": re.compile(r"schedule|futex|poll|nanosleep|eventfd|wake_up|timerfd"),
}
COLUMNS = ["computing", *KINDS, "kernel"]


class Sample(NamedTuple):
    at_us: int
    thread: str
    kind: str
    function: str


def record(work: Path, seconds: int) -> subprocess.Popen:
    cores = ",".join(map(str, os.sched_getaffinity(0)))
    (work / "state.json").write_bytes((work / "lab/state.json").read_bytes())
    options = f"-q -N -B -a -C {cores} -e cpu-clock:I -F {HZ} -k mono -g --kernel-callchains -m 1024"
    output = ["-o", str(work / "perf.data")]
    return subprocess.Popen(["perf", "record", *options.split(), *output, "sleep", str(seconds)])


def shorten(function: str) -> str:
    function = re.sub(r"::h[0-9a-f]{16}.*|\.llvm.*|::_?\$?\{*u7b.*|::\{\{closure\}\}", "", function)
    names = re.findall(r"[A-Za-z_]\w+", re.sub(r"\$\w+\$", " ", function))
    return ".".join(names[-2:])[-32:]


class Profile:
    def __init__(self, work: Path | None):
        self.samples: dict[str, list[Sample]] = defaultdict(list)
        if work:
            self.read(work)

    def read(self, work: Path) -> None:
        processes = json.loads((work / "state.json").read_text())["processes"]
        nodes = {str(it["pid"]): name for name, it in processes.items()}
        to_wall_clock = time.time() - time.monotonic()

        def script(*options: str) -> str:
            words = ["perf", "script", "-i", str(work / "perf.data"), "--no-inline", *options]
            return subprocess.run(words, capture_output=True, text=True, errors="replace").stdout

        # The stacks have only the kernel's frames, so the function comes from a second reading.
        heads = script("-G", "-F", "comm,pid,tid,time,ip,sym").splitlines()
        stacks = re.split(r"^ *\d+\.\d+: *$", script("-F", "time,ip,sym"), flags=re.MULTILINE)[1:]
        for head, stack in zip(heads, stacks, strict=True):
            found = re.match(r"\s*(.+?) +(\d+)/(\d+) +([\d.]+): +(\w+) (.*)", head)
            if not found or found[2] not in nodes:
                continue
            thread, pid, tid, at, address, function = found.groups()
            kinds = (kind for kind, frames in KINDS.items() if frames.search(stack))
            kind = next(kinds, "kernel") if address.startswith("ffff") else "computing"
            thread = "replication" if pid == tid else thread
            at_us = int((float(at) + to_wall_clock) * 1e6)
            self.samples[nodes[pid]].append(Sample(at_us, thread, kind, shorten(function)))

    def seconds(self) -> float:
        times = [it.at_us for samples in self.samples.values() for it in (samples[0], samples[-1])]
        return (max(times) - min(times)) / 1e6

    def roles(self) -> dict[str, list[str]]:
        """The busiest node is the leader."""
        nodes = sorted(set(self.samples) - {"witness"}, key=lambda it: -len(self.samples[it]))
        return {nodes[0]: nodes[:1], "others": nodes[1:]}

    def describe_shares(self) -> str:
        lines = [f"% of a core: {'/'.join(COLUMNS)}"]
        for role, nodes in self.roles().items():
            counts: dict[str, Counter] = defaultdict(Counter)
            for sample in (it for node in nodes for it in self.samples[node]):
                is_store = sample.thread.startswith("store-") and sample.thread != "store-log"
                counts["store" if is_store else sample.thread][sample.kind] += 1
            percent = 100 / (HZ * self.seconds() * len(nodes))
            for thread, kinds in sorted(counts.items(), key=lambda it: -it[1].total()):
                if kinds.total() * percent >= 1:
                    shares = "/".join(f"{kinds[it] * percent:.0f}" for it in COLUMNS)
                    lines.append(f"{role} {thread} {shares}")
        return "\n".join(lines)

    def describe_functions(self) -> str:
        """The costliest functions of the leader's three busiest threads."""
        samples, lines = self.samples[next(iter(self.roles()))], []
        for place, (thread, total) in enumerate(Counter(it.thread for it in samples).most_common(3)):
            ours = (it for it in samples if it.thread == thread)
            names = Counter(it.function if it.kind == "computing" else it.kind.upper() for it in ours)
            top = names.most_common(7 if place else 20)
            lines.append(f"{thread}: " + ", ".join(f"{name} {100 * n / total:.1f}" for name, n in top))
        return "\n".join(lines)

    def describe_span(self, node: str, start_us: int, end_us: int) -> str:
        """For how many ms a node's busiest threads ran, and mostly in what."""
        within = [it for it in self.samples[node] if start_us <= it.at_us <= end_us]
        words = []
        for thread, count in Counter(it.thread for it in within).most_common(2):
            function, hits = Counter(it.function for it in within if it.thread == thread).most_common(1)[0]
            mostly = f" ({function})" if hits >= 3 else ""
            words.append(f"{thread} {1000 * count // HZ}{mostly}")
        return ", ".join(words) or "nothing"
