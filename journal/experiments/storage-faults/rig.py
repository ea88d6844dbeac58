"""A lab on faulty disks, and a load that remembers every answer. The scenarios are in scenarios.py."""

import contextlib
import json
import random
import re
import string
import subprocess
import sys
import threading
import time
import uuid
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "testing/faultdisk"))
from faultlab import ACCOUNTS, OPENING_BALANCE, Books, Client, wait_until  # type: ignore[import-not-found]

BEGAN = time.monotonic()
COUNTS: Counter[str] = Counter()


def say(*words):
    print(f"{time.monotonic() - BEGAN:6.1f}", *words, flush=True)


def new_transfer():
    """Half of the IDs are time-ordered, and a third of the transfers have a reference."""
    bits = random.getrandbits(128)
    if bits & 1:
        bits = int(time.time() * 1000) << 80 | 7 << 76 | (bits >> 64 & 0xFFF) << 64 | 2 << 62 | bits % 2**62
    length = max(0, random.randint(-70, 35))
    reference = "".join(random.choices(string.ascii_letters + string.digits + "/-+", k=length))
    return (str(uuid.UUID(int=bits)), *random.sample(ACCOUNTS, 2), random.randint(1, 999), reference)


class Sender(Client):
    def send(self, transfers):
        fields = ("id", "debit", "credit", "amount", "reference")
        items = [{k: str(v) for k, v in zip(fields, it, strict=True) if v} for it in transfers]
        results = self.call("/v1/transfers/batch", {"transfers": items}).get("results", [])
        return {it: got for it, got in zip(transfers, results, strict=False) if got["outcome"] != "retry"}


class Record(Books):
    """Its load also retries old IDs all the time, and finishes what got no answer."""

    def __init__(self, lab):
        self.lab, self.rate = lab, 0
        self.sent, self.settled_at, self.wrong = [], {}, []

    @property
    def client(self):
        return Sender(self.lab)

    def new(self, count):
        transfers = [new_transfer() for _ in range(count)]
        self.sent += transfers
        return transfers

    def send(self, client, batch):
        old = sum(it in self.settled_at for it in batch)
        rest = super().send(client, batch)
        COUNTS["retries of answered IDs that were answered"] += old - sum(
            it in self.settled_at for it in rest
        )
        return rest

    @contextlib.contextmanager
    def running(self, rate, threads=4):
        is_over, self.rate, lock = threading.Event(), rate, threading.Lock()

        def work():
            client = Sender(self.lab)
            rest: list[tuple] = []
            while not is_over.is_set():
                began = time.monotonic()
                with lock:
                    rest = rest or self.new(500 if self.rate > 2000 else 20)
                count, rest = len(rest), self.send(client, rest)
                # Only answered ones, so that two threads never race for a first answer.
                old = {it for it in random.choices(self.sent, k=20) if it in self.settled_at}
                if old and not rest:
                    self.send(client, list(old))
                time.sleep(0.05 if rest else max(0, began + count * threads / self.rate - time.monotonic()))

        workers = [threading.Thread(target=work) for _ in range(threads)]
        for worker in workers:
            worker.start()
        try:
            yield
        finally:
            is_over.set()
            for worker in workers:
                worker.join()

    def fill(self, count, rate=40_000):
        with self.running(rate):
            goal = len(self.sent) + count
            while len(self.sent) < goal:
                before = len(self.sent)
                wait_until("the load advances", lambda before=before: len(self.sent) > before)
        say("sent", len(self.sent))

    def in_new_ledger(self, lab):
        self.lab = lab

    def check(self, share=1.0):
        """Sends this share of all transfers again, and those without an answer. Checks every balance."""
        again = [it for it in self.sent if it not in self.settled_at or random.random() < share]
        chunks = [again[at : at + 1000] for at in range(0, len(again), 1000)]
        failed: list[list] = []

        def work():
            client = Sender(self.lab)
            while chunks and not failed:
                rest, deadline = chunks.pop(), time.monotonic() + 90
                while rest := self.send(client, rest):
                    time.sleep(0.05)
                    if time.monotonic() > deadline:
                        return failed.append(rest)

        workers = [threading.Thread(target=work) for _ in range(3)]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join()
        assert not failed, f"{len(failed[0])} never got an answer, such as {failed[0][0]}"
        expected = Counter(dict.fromkeys(ACCOUNTS, OPENING_BALANCE))
        for _, debit, credit, amount, _ in self.sent:
            expected[debit] -= amount
            expected[credit] += amount
        self.wrong += [f"the balance of {it}" for it in ACCOUNTS if self.balance(it) != expected[it]]
        assert not self.wrong, (len(self.wrong), self.wrong[:3])
        say("resent", len(again), "of", len(self.sent), "and every answer and balance is right")


def status(lab):
    return json.loads(lab.operate("status", "--json").stdout or "{}")


def whole(lab):
    def is_whole():
        now = status(lab)
        return now.get("mode") == "normal" and all(node["ready"] for node in now["nodes"])

    wait_until("every node is ready", is_whole, gap=0.3)


def must(done):
    assert done.returncode == 0, (done.args, done.stdout[-1500:], done.stderr[-1500:])
    return done


def verify(lab, tries=1):
    """With several tries, each may find damage, which it then has repaired."""
    for attempt in range(1, tries + 1):
        done = lab.operate("verify", "--mb-per-s", 400)
        if done.returncode == 0:
            return say("verify passed at attempt", attempt)
        time.sleep(1)
    must(done)


def logged(pattern, logs):
    return subprocess.run(
        ["grep", "-ahE", pattern, *logs], capture_output=True, text=True
    ).stdout.splitlines()


def alarms(lab):
    """The warnings and errors about storage in the nodes' logs."""
    pattern = "panicked|damage|truncating|set aside|repaired|not fetch|fetching|copied|ERROR"
    lines = logged(pattern, [*lab.dir.glob("logs/*.log"), *lab.dir.glob("standby/logs/*.log")])
    return Counter(re.sub(r"\d+", "N", line[27:])[:170] for line in lines)


def watchdog(lab):
    command = [lab.program, "lab", "watchdog", "--dir", lab.dir]
    return subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True)
