"""The accounts that load.go expects, a running load.go, and a look at the nodes."""

import json
import os
import re
import subprocess
import threading
from contextlib import suppress
from pathlib import Path

from helpers.lab import not_reached, until

HERE = Path(__file__).resolve().parent

NODES = ["a1", "a2", "a3", "b1", "b2", "b3"]


def accounts(banks=140, each=20):
    return [
        (bank * 1000 + number, bank, 10**12, 0)
        for bank in range(1, banks + 1)
        for number in range(1, each + 1)
    ]


class Load:
    """`with Load(lab, rate=1000, hold=20) as load:` runs load.go, which needs Go. LOAD may name one that is built."""

    def __init__(self, lab, cores=None, show=0, **flags):
        program = os.environ.get("LOAD") or str(lab.root / "load")
        if not os.path.exists(program):
            subprocess.run(["go", "build", "-o", program, str(HERE / "load.go")], check=True)
        words = [
            program,
            f"-lab={lab.dir}",
            *(f"-{name}={str(value).lower()}" for name, value in flags.items()),
        ]
        self.process = subprocess.Popen(
            ["taskset", "-c", cores] * bool(cores) + words,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.lines, self.end, self.show = [], None, show
        self.reader = threading.Thread(target=self._read, daemon=True)
        self.reader.start()
        until(lambda: self.lines or self.end, 60)

    def _read(self):
        for line in map(json.loads, self.process.stdout):
            if "totals" in line:
                self.end = line
            else:
                self.lines.append(line)
                if self.show and line["t"] % self.show == 0:
                    print(f"{line['t']:4} s", *(f"{k}={v}" for k, v in line.items() if k != "t"), flush=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def say(self, command):
        self.process.stdin.write(command + "\n")
        self.process.stdin.flush()

    def sum(self, name, start=0, end=None):
        return sum(line.get(name, 0) for line in self.lines[start:end])

    def finish(self, stop=True):
        if stop and self.process.poll() is None:
            self.say("stop")
        self.reader.join()
        return self.end


def memory_mb(lab, name):
    return (
        int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{lab.node(name)['pid']}/status").read_text())[1])
        // 1024
    )


def thread_seconds(lab, name):
    """The CPU time of a node's threads, by their names."""
    times = {}
    for task in Path(f"/proc/{lab.node(name)['pid']}/task").iterdir():
        try:
            thread = (task / "comm").read_text().strip()
            times[thread] = times.get(thread, 0) + int((task / "schedstat").read_text().split()[0]) / 1e9
        except OSError:
            pass
    return times


def pin(pid, cores):
    subprocess.run(
        ["taskset", "-a", "-p", "-c", cores, str(pid)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )


def metric(lab, node, name):
    """The sum of a metric over its labels, or None if the node does not answer."""
    status, text = lab.call("operator", "GET", "/metrics", node=node)
    return (
        sum(float(it) for it in re.findall(rf"^{name}(?:{{.*}})? (\S+)$", text, re.M))
        if status == 200
        else None
    )


def give_each_node_a_core(lab, names=NODES):
    """The witness and the lab's relay share the next core. Returns the rest, for the load."""
    cores = [str(it) for it in sorted(os.sched_getaffinity(0))]
    if len(cores) < len(names) + 2:
        not_reached(f"it needs {len(names) + 2} cores")
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            words = (process / "cmdline").read_text().split("\0")
            if (
                words[1:2] in (["witness"], ["lab"]) and (process / "cwd").resolve() == lab.dir.resolve()
            ) or ("relay" in words and str(lab.dir) in words):
                pin(process.name, cores[len(names)])
    for name, core in zip(names, cores):
        pin(lab.node(name)["pid"], core)
    return ",".join(cores[len(names) + 1 :])
