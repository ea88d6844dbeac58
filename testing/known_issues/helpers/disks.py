"""A lab on faulty disks, a load of payments, and a checker of every answer."""

import array
import contextlib
import errno
import http.client
import json
import os
import random
import subprocess
import sys
import threading
import time
import uuid
from collections import Counter

from helpers.lab import CHECKOUT, Lab, until

sys.path.insert(0, str(CHECKOUT / "testing/faultdisk"))
sys.dont_write_bytecode = True
from disk import EVICT, FREEZE, Disk  # noqa: E402, F401

A, B = ["a1", "a2", "a3"], ["b1", "b2", "b3"]
DATA = A + B
ALL = [*DATA, "witness"]
ACCOUNTS, PAYERS, OPENING = 2000, 1900, 10**12  # Member 1 owns the payers, and member 2 the rest.


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


class DiskLab(Lab):
    """With faulty=True the nodes run on the disk of testing/faultdisk."""

    def __init__(self, *options, faulty=False, **more):
        super().__init__(
            [(n, 1 + (n > PAYERS), OPENING, 0) for n in range(1, ACCOUNTS + 1)], *options, **more
        )
        self.faulty = faulty
        if faulty:
            shim = self.root / "shim.so"
            subprocess.run(
                ["cc", "-O2", "-shared", "-fPIC", "-o", shim, CHECKOUT / "testing/faultdisk/shim.c", "-ldl"],
                check=True,
            )
            self.env["LD_PRELOAD"] = str(shim)

    def __enter__(self):
        super().__enter__()
        self.api = {node["name"]: node["api"] for node in self.file["nodes"]}
        self.disks = {name: Disk(self.dir / "nodes" / name) for name in self.api} if self.faulty else {}
        return self

    def data(self, name):
        return self.dir / "nodes" / name / "data"

    def log(self, name):
        return (self.dir / "logs" / f"{name}.log").read_text(errors="replace")

    def pid(self, name):
        return json.loads((self.dir / "state.json").read_text())["processes"].get(name, {}).get("pid")

    def runs(self, name):
        return os.path.exists(f"/proc/{self.pid(name)}/fd/1")

    def each(self, verb, names):
        for target in {tuple(ALL): ["all"], tuple(A): ["a"], tuple(B): ["b"]}.get(tuple(names), names):
            self.run("lab", verb, target, "--dir", self.dir)

    def cut_power(self, names, rng, keep=None):
        self.each("kill", names)
        return sum(
            (self.disks[name].lose_power(rng, keep) for name in names if name in self.disks), Counter()
        )

    def fill_witness(self):
        """No file can grow, as if another program took all that is freed. `fill-disk` alone would let the log make new
        files, because it does not see `fallocate`."""
        self.do("fill-disk", "witness", "--leave-mb", 0)
        self.disks["witness"].inject("write", "/log/*.draft", errno.ENOSPC, count=2**30)

    def is_whole(self):
        status = self.status()
        nodes = status.get("nodes", [])
        return (
            status.get("mode") in ("normal", "degraded")
            and not status["grant"]
            and all(node["ready"] and not node["missing_history_bytes"] for node in nodes)
        )


class Link:
    """Kept connections, for one thread."""

    def __init__(self, lab, who="operator"):
        self.lab, self.who, self.open = lab, who, {}

    def call(self, node, path, body=None):
        link = self.open.pop(node, None) or http.client.HTTPSConnection(
            self.lab.api[node], context=self.lab.tls(self.who), timeout=4
        )
        try:
            text = body if isinstance(body, (str, type(None))) else json.dumps(body)
            link.request("GET" if body is None else "POST", path, text, {"content-type": "application/json"})
            reply = link.getresponse()
            answer = reply.status, json.load(reply)
        except (OSError, http.client.HTTPException, ValueError):
            link.close()
            return 0, {}
        self.open[node] = link
        return answer


def text_of(bits):
    text = f"{bits:032x}"
    return f"{text[:8]}-{text[8:12]}-{text[12:16]}-{text[16:20]}-{text[20:]}"


class Books:
    """Payment number N is a function of N. It remembers each first answer, and holds the ledger to it."""

    def __init__(self, lab, plain=False):
        self.lab, self.lock, self.link, self.payer = lab, threading.Lock(), Link(lab), Link(lab, 1)
        self.is_idle, self.plain = False, plain
        self.nodes = [name for name in lab.api if name != "witness"]
        self.stamps, self.times, self.wrong, self.counts = array.array("Q"), [], [], Counter()
        self.steps, self.stepped = {}, []  # For a payment, each [verb, body, answer].
        rows = [
            {"account": str(2**63 + n), "member": 9, "opening_balance": "0", "overdraft_limit": str(2**40)}
            for n in range(10000)
        ]
        self.openings = json.dumps({"accounts": rows})

    def kind(self, n):
        return (
            "plain"
            if self.plain
            else (
                "plain",
                "plain",
                "plain",
                "plain",
                "plain",
                "reference",
                "reference",
                "reference",
                "linked",
                "linked",
                "hold",
                "expires",
                "declined",
            )[n % 13]
        )

    def outcome(self, n):
        return {"hold": "held", "expires": "held", "declined": "declined"}.get(self.kind(n), "settled")

    def transfer(self, n):
        """Half have random IDs. The rest are time-ordered, and some of those come from wrong clocks."""
        bits, kind = (n + 1) * 0x9E3779B97F4A7C15F39CC0605CEDC835 % 2**128, self.kind(n)
        if n % 2:
            stamp = self.stamps[n] + (0, 0, 0, 0, 4000, 30_000, 200_000, -(10**7))[n // 2 % 8]
            bits = stamp << 80 | 7 << 76 | bits % 2**76
        debit = n * 7919 % PAYERS if n % 5 else 0
        item = {
            "id": text_of(bits),
            "debit": str(debit + 1),
            "credit": str((debit + 1 + n % 1009) % ACCOUNTS + 1),
            "amount": str(n % 997 + 10),
        }
        if kind != "plain" and n % 3:
            item["reference"] = (f"{bits:032x}ABC", f"INV-{n}", f"~ {n * 31337:o} {{|}}", "9" * 35)[
                n // 3 % 4
            ][: n % 35 + 1 if n % 7 == 0 else 35].strip() or "x"
        if kind == "linked":
            item["linked"] = [
                {
                    "debit": item["debit"],
                    "credit": str((debit + 1010 + leg + n % 900) % ACCOUNTS + 1),
                    "amount": str(leg + 1),
                }
                for leg in range(n % 3 + 1)
            ]
        elif kind in ("hold", "expires"):
            item["hold_seconds"] = 604800 if kind == "hold" else 2
        elif kind == "declined":
            item["amount"] = str(2**62 + n)
        return item

    def new(self, count):
        with self.lock:
            self.stamps.extend([int(time.time() * 1000)] * count)
            self.times += [None] * count
            return list(range(len(self.times) - count, len(self.times)))

    def fault(self, what):
        self.wrong.append(what)
        if len(self.wrong) <= 5:
            say("WRONG", what)

    def send(self, link, node, numbers):
        """Sends them once, and returns those without a final answer."""
        before = [self.times[n] for n in numbers]
        results = link.call(node, "/v1/transfers/batch", {"transfers": [self.transfer(n) for n in numbers]})[
            1
        ].get("results")
        rest = [] if results else list(numbers)
        for n, first, answer in zip(numbers, before, results or []):
            if answer["outcome"] == "retry":
                rest.append(n)
                self.counts["retry"] += 1
            elif (
                answer["outcome"] != self.outcome(n)
                or (first and not answer["replayed"])
                or self.times[n] not in (None, answer["time"])
            ):
                self.fault(
                    f"payment {n} {self.transfer(n)} was answered at {self.times[n]}, and {node} now answers {answer}"
                )
            else:
                self.times[n] = sys.intern(answer["time"])
                self.counts["replays" if first else "new"] += 1
        return rest

    def settle(self, numbers, nodes=None, seconds=90):
        for start in range(0, len(numbers), 1000):
            rest = list(numbers[start : start + 1000])
            deadline = time.monotonic() + seconds
            while rest := self.send(self.payer, random.choice(nodes or self.nodes), rest):
                if time.monotonic() > deadline:
                    return False
                time.sleep(0.01)
        return True

    def trickle(self, seconds, is_enough=lambda: False):
        """Many small calls, each of which costs the logs a write. Returns whether all were answered."""
        end, unanswered = time.monotonic() + seconds, []

        def member():
            link, rest, since = Link(self.lab, 1), [], time.monotonic()
            while rest or (time.monotonic() < end and not is_enough()):
                rest = self.send(link, random.choice(self.nodes), rest or self.new(1))
                since = since if rest else time.monotonic()
                if time.monotonic() > since + 20:
                    return unanswered.extend(rest)

        members = [threading.Thread(target=member) for _ in range(12)]
        [it.start() for it in members]
        [it.join() for it in members]
        return not unanswered

    def fill_log(self, link=None, node=None):
        """Repeats an opening of 10,000 accounts. That brings a checkpoint nearer, and archives nothing."""
        return (link or self.link).call(node or random.choice(self.nodes), "/v1/accounts", self.openings)[0]

    def send_step(self, link, node, n, step):
        verb, body, first = step
        status, answer = link.call(node, f"/v1/transfers/{self.transfer(n)['id']}/{verb}", body)
        if status in (0, 429, 503):
            return False
        seen = [answer.get(it) for it in ("outcome", "step", "time")]
        wanted = "voided" if verb == "void" else "settled"
        if seen[0] != wanted or (first and (first != seen or not answer["replayed"])):
            self.fault(
                f"{verb} {body} of payment {n} {self.transfer(n)} was answered {first}, and {node} now answers {status} {answer}"
            )
        self.counts["step replays" if first else "steps"] += 1
        step[2] = seen
        return True

    def take_step(self, link):
        """Ends a hold or returns some money, of any age, or repeats such a step, or looks a payment up."""
        node, again = random.choice(self.nodes), self.stepped and random.random() < 0.6
        n = random.choice(self.stepped) if again else random.randrange(len(self.times))
        if not self.times[n] or self.kind(n) in ("expires", "declined"):
            return
        if n not in self.steps:
            self.stepped.append(n)
        steps, dice = self.steps.setdefault(n, []), random.random()
        if steps and not steps[-1][2]:
            self.send_step(link, node, n, steps[-1])
        elif steps and dice < 0.35:
            self.send_step(link, node, n, random.choice(steps))
        elif steps and (dice < 0.7 or steps[0][0] == "void" or len(steps) > 8):
            status, found = link.call(node, "/v1/transfers/" + self.transfer(n)["id"])
            if status not in (0, 429, 503):
                self.counts["lookups"] += 1
                shown = [
                    [it["outcome"], it["step"], it["time"]] for it in found.get("steps", []) if it["step"]
                ]
                if shown != [it[2] for it in steps] or found.get("reference") != self.transfer(n).get(
                    "reference"
                ):
                    self.fault(
                        f"payment {n} has the steps {steps}, and a lookup at {node} gives {status} {found}"
                    )
        else:
            is_open = self.kind(n) == "hold" and not steps
            steps.append(
                [random.choice(["post", "post", "void"]), {}, None]
                if is_open
                else ["returns", {"return_id": str(uuid.uuid4()), "amount": "1"}, None]
            )
            self.send_step(link, node, n, steps[-1])

    @contextlib.contextmanager
    def load(self, rate, limit, fill_gap=0.1):
        is_over = threading.Event()

        def ends_within(seconds):
            while not is_over.wait(seconds) and self.is_idle:
                pass
            return is_over.is_set()

        def pay():
            link, rest = Link(self.lab, 1), []
            while not ends_within(800 / rate):
                rest = rest or self.new(400 if len(self.times) < limit else 2)
                old = {random.randrange(len(self.times)) for _ in range(60)}.difference(rest)
                rest = [
                    n for n in self.send(link, random.choice(self.nodes), rest + list(old)) if n not in old
                ]

        def fill():
            link = Link(self.lab)
            while not ends_within(fill_gap):
                self.fill_log(link)

        def step():
            link = Link(self.lab)
            while not ends_within(0.002):
                self.take_step(link)

        def read():
            link, cursor, balances = Link(self.lab), "", {}
            while not ends_within(0.08):
                node, n = random.choice(self.nodes), random.randrange(len(self.times))
                first = self.times[n]
                status, found = link.call(node, "/v1/transfers/" + self.transfer(n)["id"])
                if (
                    first
                    and status not in (0, 503)
                    and first
                    not in [it["time"] for it in found.get("steps") or [{"time": found.get("time")}]]
                ):
                    self.fault(
                        f"payment {n} was answered at {first}, and a lookup at {node} gives {status} {found}"
                    )
                status, page = link.call(node, f"/v1/members/2/feed?limit=1000&after={cursor}")
                if status not in (0, 200, 503):
                    self.fault(f"the feed at {node} gives {status} {page}")
                for posting in page.get("postings", []):
                    if balances.get(posting["account"], OPENING) + int(posting["amount"]) != int(
                        posting["balance"]
                    ):
                        self.fault(f"the feed at {node} skips or repeats before {posting}")
                    balances[posting["account"]] = int(posting["balance"])
                    self.counts["postings"] += 1
                cursor = page.get("next", cursor)
                if status == 200 and len(page["postings"]) < 100 and random.random() < 0.02:
                    cursor, balances = "", {}

        self.settle(self.new(10))
        workers = [
            threading.Thread(target=work, daemon=True)
            for work in (pay, pay, step, read) + (fill,) * bool(fill_gap)
        ]
        for worker in workers:
            worker.start()
        try:
            yield
        finally:
            is_over.set()
            for worker in workers:
                worker.join()

    def audit(self):
        """Sends about 60,000 payments again, and all without an answer. Checks every balance, and some statements."""
        stride = len(self.times) // 60_000 | 1
        if not self.settle([n for n, answered in enumerate(self.times) if not answered or n % stride == 0]):
            return self.fault("some payments get no answer")
        expected, held, postings = Counter(), Counter(), Counter()

        def book(debit, credit, amount):
            expected[debit] -= amount
            expected[credit] += amount
            postings.update([debit, credit])

        for n in range(len(self.times)):
            item, steps = self.transfer(n), self.steps.get(n, [])
            for step in steps[-1:]:
                if not until(lambda: self.send_step(self.link, random.choice(self.nodes), n, step)):
                    return self.fault(f"{step} of payment {n} gets no answer")
            if self.outcome(n) == "settled" or (steps and steps[0][0] == "post"):
                for leg in [item, *item.get("linked", [])]:
                    book(leg["debit"], leg["credit"], int(leg["amount"]))
            elif self.kind(n) == "hold" and not steps:
                held[item["debit"]] += int(item["amount"])
            for step in steps:
                if step[0] == "returns":
                    book(item["credit"], item["debit"], 1)
        time.sleep(3)

        def get(path):
            return (
                until(lambda: (it := self.link.call(random.choice(self.nodes), path))[0] == 200 and it[1])
                or {}
            )

        for account, change in expected.items():
            shown = get(f"/v1/accounts/{account}")
            if (shown.get("balance"), shown.get("held", "0")) != (str(OPENING + change), str(held[account])):
                self.fault(
                    f"account {account} shows {shown}, and not {OPENING + change} with {held[account]} held"
                )
        for account in random.sample(sorted(set(expected) - {"1"}), 12):
            cursor, lines = "", []
            while page := get(f"/v1/accounts/{account}/statement?limit=1000{cursor}"):
                lines += page["postings"]
                if not page["next"]:
                    break
                cursor = "&cursor=" + page["next"]
            if (len(lines), sum(int(it["amount"]) for it in lines)) != (postings[account], expected[account]):
                self.fault(
                    f"the statement of {account} has {len(lines)} postings, and not {postings[account]}"
                )
