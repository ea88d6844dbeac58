"""Overlapping faults under `meridian bench`. After each round they are all repaired, in a random order.

Usage: random_faults.py DIRECTORY SEED SECONDS MACHINES

It exits with 1 if service or the mode `normal` does not return, if a process ends by itself, or if the
bench finds a wrong answer or leaves a request unanswered.
"""

import contextlib
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab import MERIDIAN, Client, Lab, say, wait_until

RATE = 2000
# A bench prints the age of its load a little less often than once a second, so it may skip any one number.
PROGRESS = re.compile(r"^ *[1-9]\d* s ", re.MULTILINE)
KINDS = {"kill": 3, "stop": 1, "pause": 2, "cut": 3, "one-way": 1, "flap": 1, "bounce": 2}
KINDS |= {"wipe": 1, "power": 1, "sentinel": 1, "start": 1}


def serves(lab):
    def pay(address):
        transfer = {"id": str(uuid.uuid4()), "debit": "1", "credit": "2", "amount": "1"}
        return Client(lab).call(address, "/v1/transfers", transfer).get("outcome")

    with ThreadPoolExecutor(12) as pool:
        return "settled" in pool.map(pay, lab.addresses())


def kill_the_sentinel(pid):
    """Kills the child process that closes a node's sockets when the node dies."""
    with contextlib.suppress(OSError):
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                os.kill(int(child), signal.SIGKILL)


def inject(lab, rng, paused, wiped):
    node, other = rng.sample(sorted(lab.nodes()), 2)
    site = rng.choice("ab")
    target = rng.choice([node, node, node, "a1", site])
    kind = rng.choices(list(KINDS), list(KINDS.values()))[0]
    links = [f"{node}:{other}", f"{node}:{other}", f"{node}:{site}", "a:b", "b:a", f"{site}:witness"]
    link = rng.choice([*links, "a:b" if other == "a1" else f"a1:{other}"])
    if kind == "power":
        kind, target = "kill", "all"
    if kind == "kill" or (kind == "stop" and not paused & lab.named(target)):
        lab.do(kind, target)
    elif kind == "pause" and not lab.ended & lab.named(target):
        lab.do("pause", target)
        paused |= lab.named(target)
    elif kind == "cut":
        lab.do("cut", link)
    elif kind == "one-way":
        lab.do("cut", link, "--one-way")
    elif kind == "flap":
        for verb in ["cut", "heal"] * rng.randint(3, 12):
            lab.do(verb, link)
            time.sleep(rng.choice([0.02, 0.1, 0.15, 0.3]))
    elif kind == "bounce":
        for _ in range(rng.randint(1, 5)):
            lab.do("kill", target)
            lab.do("start", target)
            time.sleep(rng.choice([0.05, 0.2, 0.5, 1]))
        paused -= lab.named(target)
    elif kind == "wipe" and not wiped:  # One disk is lost at a time, until the cluster is normal again.
        lab.do("wipe", node)
        wiped.add(node)
    elif kind == "sentinel" and node not in lab.ended:
        say("kill the sentinel of", node)
        kill_the_sentinel(lab.nodes()[node]["pid"])
    elif kind == "start" and lab.ended:
        lab.do("start", rng.choice(sorted(lab.ended)))
    paused -= lab.ended


def inject_rounds(lab, rng, end):
    wiped: set[str] = set()
    while time.monotonic() < end and not lab.wrong:
        paused: set[str] = set()
        for _ in range(rng.randint(1, 4)):
            inject(lab, rng, paused, wiped)
            time.sleep(rng.choice([0, 0, 0.1, 0.2, 0.5, 1.5]))
        time.sleep(rng.choice([0, 1, 2.5]))
        repairs = [("heal",), *(("start", it) for it in sorted(lab.ended))]
        repairs += [("resume", it) for it in sorted(paused)]
        rng.shuffle(repairs)
        for repair in repairs:
            lab.do(*repair)
            time.sleep(rng.choice([0, 0, 0, 0.1, 0.7]))
        if not wait_until(lambda: serves(lab), 40):
            lab.wrong.append(f"no service 40 s after everything was repaired: {lab.run('status').stdout}")
        elif rng.random() < 0.25 or time.monotonic() >= end:
            wiped.clear()
            if not wait_until(lab.is_normal, 150):
                lab.wrong.append(f"not normal 150 s after the repairs: {lab.run('status').stdout}")


def main(directory, seed, seconds, machines):
    with Lab(directory, machines) as lab, open(lab.root / "bench.log", "w") as log:
        options = f"--json --rate {RATE} --seconds {int(seconds) + 10} --accounts 20000 --changes"
        command = [MERIDIAN, "bench", "--cluster", lab.file, *options.split(), "--cutoff-every", "5"]
        command += ["--history", lab.root / "bench.history"]
        bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        try:
            if not wait_until(lambda: PROGRESS.search(Path(log.name).read_text()), 90):
                say("the load did not start")
                sys.exit(2)
            inject_rounds(lab, random.Random(seed), time.monotonic() + int(seconds))
            if not lab.wrong:
                report = json.loads(bench.communicate(timeout=400)[0])
                say("the load:", json.dumps(report)[:1500])
                if report.get("violations", "no verdict"):
                    lab.wrong.append(f"the bench's checker: {report.get('violations', report)}")
                elif report["failures"]:
                    lab.wrong.append(f"the bench: {report['failures']}")
        finally:
            bench.kill()


if __name__ == "__main__":
    main(*sys.argv[1:])
