"""Reads the times at which sampled requests passed each point, and splits their latencies into phases."""

import bisect
import statistics
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from disk import Disk
from samples import Profile

# The point at which each phase ends. The first begins when the request is due.
PHASES = {
    "arrived": "to API",
    "gateway": "to gateway",
    "queued": "to leader",
    "taken": "await epoch",
    "writing": "to voter",
    "written": "fsync",
    "committed": "commit heard",
    "decided": "execute",
    "answered": "back to API",
    "done": "to client",
}
LIMIT_US = 20_000
STALLS_APART_US = 200_000
DISK_WINDOW_US = 3_000_000


class Request(NamedTuple):
    step: int
    times: list[int]
    # The node that each phase waited for.
    nodes: list[str]

    @property
    def latency(self) -> int:
        return self.times[-1] - self.times[0]

    @property
    def spans(self) -> list[int]:
        return [after - before for before, after in pairwise(self.times)]


def quantile(values, share: float) -> float:
    ordered = sorted(values)
    return ordered[int(share * (len(ordered) - 1))] / 1e3


class Trace:
    def __init__(self, folder: Path):
        # By point, then by request or entry, and then by node. Only a first passing counts.
        self.points: dict[str, dict[int, dict[str, int]]] = defaultdict(lambda: defaultdict(dict))
        # When each of a node's writes to its log ended, and how long it took.
        self.writes: dict[str, list[tuple[int, int]]] = defaultdict(list)
        for file in folder.iterdir():
            for point, key, value in (line.split() for line in file.read_text().split("\n")[:-1]):
                if point == "written":
                    self.writes[file.name].append((int(value), int(key, 16)))
                else:
                    self.points[point][int(key, 16)].setdefault(file.name, int(value))
        self.lasts: list[list[int]] = []
        self.requests = [it for key in list(self.points["due"]) if (it := self.follow(key))]

    def follow(self, key: int) -> Request | None:
        """Returns nothing for a request that was retried, or was answered without being logged."""
        # The leader does not unpack a batch, so it notes the batch in place of its requests.
        batch = next(iter(self.points["batch"].get(key, {}).values()), key)
        at = {point: notes.get(key) or notes.get(batch, {}) for point, notes in self.points.items()}
        try:
            (me,), (leader,) = at["arrived"], at["taken"]
            writing = self.points["writing"][at["entry"][leader]]
            written = {node: self.written_after(node, began) for node, began in writing.items()}
            # A commit needs two disks of each site, and the far site's are heard later.
            far = sorted((it for it in written if it[0] != leader[0]), key=written.__getitem__)
            near = sorted((it for it in written if it[0] == leader[0]), key=written.__getitem__)
            voter = max([far[1], near[1]], key=written.__getitem__)
            times = [at["due"]["load"], at["arrived"][me], at["gateway"][me], at["queued"][leader]]
            times += [at["taken"][leader], writing[voter], written[voter], at["committed"][me]]
            times += [at["decided"][me], at["answered"][me], at["done"]["load"]]
        except (KeyError, ValueError, IndexError):
            return None
        self.lasts.append(sorted(it - at["taken"][leader] for it in at["committed"].values()))
        return Request(key & 1, times, [me, me, leader, leader, voter, voter, me, me, me, me])

    def written_after(self, node: str, began: int) -> int:
        writes = self.writes[node]
        return writes[bisect.bisect(writes, began, key=lambda it: it[0] - it[1] + 1)][0]

    def describe(self) -> str:
        lines = [
            f"{len(self.requests)} of {len(self.points['due'])} traced. ms: {', '.join(PHASES.values())}"
        ]
        for step in sorted({it.step for it in self.requests}):
            ordered = sorted((it for it in self.requests if it.step == step), key=lambda it: it.latency)
            count = len(ordered)
            groups = {
                "typical": ordered[count * 2 // 5 : count * 3 // 5],
                "slowest 1%": ordered[-count // 100 :],
            }
            for name, group in groups.items():
                means = [statistics.mean(it) / 1e3 for it in zip(*(it.spans for it in group), strict=True)]
                lines.append(f"step {step} {name} {sum(means):.1f}: {' '.join(f'{it:.2f}' for it in means)}")
        slowest = sorted(self.requests, key=lambda it: it.latency)[-len(self.requests) // 100 :]
        blames = Counter(" ".join(self.blame(it)[1:]) for it in slowest).most_common(5)
        lines.append("slowest 1% by: " + ", ".join(f"{it} {100 * n // len(slowest)}%" for it, n in blames))
        whole = [it for it in self.lasts if len(it) == len(self.writes) - ("witness" in self.writes)]
        for name, place in [("half of the nodes", len(whole[0]) // 2 - 1), ("the last", -1)]:
            shares = (f"{quantile((it[place] for it in whole), share):.1f}" for share in (0.5, 0.99))
            lines.append(f"from entry to commit at {name}, p50/p99: {'/'.join(shares)}")
        start, end = (pick(it.times[0] for it in self.requests) for pick in (min, max))
        words = []
        for node, writes in sorted(self.writes.items()):
            if len(took := [took for at, took in writes if start <= at <= end]) > 100:
                times = "/".join(f"{quantile(took, share):.1f}" for share in (0.5, 0.99, 1))
                words.append(f"{node} {100 * sum(took) // (end - start)}% {times}")
        return "\n".join([*lines, "log writes, busy and p50/p99/max: " + ", ".join(words)])

    def describe_disk(self, disk: Disk) -> str:
        start, end = (pick(it.times[0] for it in self.requests) for pick in (min, max))
        words = []
        for at in range(start, end, DISK_WINDOW_US):
            writes = (it for node in self.writes.values() for it in node)
            slowest = max((took for ended, took in writes if 0 <= ended - at < DISK_WINDOW_US), default=0)
            words.append(f"{disk.describe_span(at, at + DISK_WINDOW_US)}/{slowest // 1000}")
        return "MB written/MB discarded/ms of the slowest log write, by 3 s: " + " ".join(words)

    def blame(self, request: Request) -> tuple[int, str, str]:
        place = max(range(len(PHASES)), key=request.spans.__getitem__)
        return place, list(PHASES.values())[place], request.nodes[place]

    def describe_stalls(self, profile: Profile, disk: Disk, judged: list[dict]) -> str:
        """For the slowest request of each stall: its longest phase, and what that node ran meanwhile."""
        start = min(it.times[0] for it in self.requests)
        stalls: list[list[Request]] = []
        for request in sorted(
            (it for it in self.requests if it.latency >= LIMIT_US), key=lambda it: it.times
        ):
            if not stalls or request.times[0] - stalls[-1][-1].times[0] > STALLS_APART_US:
                stalls.append([])
            stalls[-1].append(request)
        worst = sorted((max(it, key=lambda it: it.latency) for it in stalls), key=lambda it: -it.latency)
        lines = [f"{len(stalls)} stalls"]
        for request in worst[:7]:
            (place, phase, node), at_s = self.blame(request), (request.times[0] - start) / 1e6
            ran = profile.describe_span(node, *request.times[place : place + 2])
            near = [it for it in judged if it["at_s"] - 0.1 <= at_s <= it["at_s"] + it["seconds"] + 0.1]
            host = "".join(
                f"; floor {it['floor_max_ms']:.0f}, stolen {it['stolen_ms']:.0f}" for it in near[:1]
            )
            span = request.spans[place] // 1000
            lines.append(
                f"{at_s:.1f} s {request.latency // 1000} ms: {phase} {span} at {node}; ran {ran}{host}"
            )
            lines[-1] += f", MB {disk.describe_span(request.times[0] - 50_000, request.times[-1])}"
        return "\n".join(lines)
