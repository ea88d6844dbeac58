"""Changes of machines, drains, evictions and faults at random, under load.

Usage: random_changes.py DIRECTORY SEED SECONDS MACHINES

It exits with 1 if an answer changes, a read is stale, a final balance is wrong, a process ends by itself,
the mode `normal` does not return, or `meridian verify` objects.
"""

import random
import shutil
import sys
import threading
import time
import uuid
from collections import Counter

from lab import OPENING, Client, Lab, say, wait_until


class Traffic:
    def __init__(self, lab):
        self.lab, self.settled, self.unanswered, self.is_running = lab, {}, set(), True
        parts = [self.pay, self.pay, self.pay_and_read]
        self.threads = [threading.Thread(target=self.guard, args=[it], daemon=True) for it in parts]
        for thread in self.threads:
            thread.start()

    def guard(self, part):
        try:
            part(Client(self.lab))
        except Exception as error:
            self.lab.wrong.append(f"the traffic ended: {error!r}")

    def send(self, client, transfers):
        items = [{"id": id, "debit": str(a), "credit": str(b), "amount": str(n)} for id, a, b, n in transfers]
        answer = client.call(random.choice(self.lab.addresses()), "/v1/transfers/batch", {"transfers": items})
        for transfer, result in zip(transfers, answer.get("results", []), strict=False):
            if result["outcome"] == "retry":
                continue
            first_time = self.settled.setdefault(transfer, result.get("time"))
            if result["outcome"] != "settled" or result["time"] != first_time:
                self.lab.wrong.append(f"{transfer} settled at {first_time}, and now gets {result}")
            self.unanswered.discard(transfer)
        time.sleep(0.02)

    def pay(self, client):
        old: list[tuple] = []
        while self.is_running:
            pairs = [random.sample(range(3, 201), 2) for _ in range(60)]
            new = [(str(uuid.uuid4()), *pair, random.randint(1, 99)) for pair in pairs]
            self.unanswered.update(new)
            while self.is_running and (rest := [it for it in new if it in self.unanswered]):
                self.send(client, rest + random.sample(old, min(5, len(old))))
            old += new[:2]

    def pay_and_read(self, client):
        """Nothing else pays account 2, so each read of it has one right answer."""
        due = OPENING
        while self.is_running:
            transfer, due = (str(uuid.uuid4()), 1, 2, 1), due + 1
            self.unanswered.add(transfer)
            while self.is_running and transfer in self.unanswered:
                self.send(client, [transfer])
            for address in random.sample(self.lab.addresses(), 2) if transfer in self.settled else []:
                balance = client.call(address, "/v1/accounts/2").get("balance")
                if balance and int(balance) != due:
                    self.lab.wrong.append(f"{address} reads {balance}, and not {due}")

    def conclude(self):
        self.is_running = False
        for thread in self.threads:
            thread.join()
        client = Client(self.lab)
        if not wait_until(lambda: not self.unanswered or self.send(client, list(self.unanswered)[:500]), 20):
            self.lab.wrong.append(f"{len(self.unanswered)} transfers were never answered")
        moved: Counter[int] = Counter()
        for _, debit, credit, amount in self.settled:
            moved[debit] -= amount
            moved[credit] += amount
        for account in range(1, 201):
            if not self.lab.wrong and (balance := self.balance(client, account)) != OPENING + moved[account]:
                self.lab.wrong.append(f"account {account} has {balance}, and not {OPENING + moved[account]}")
        say(len(self.settled), "transfers settled")

    def balance(self, client, account):
        for _ in range(40):
            answer = client.call(random.choice(self.lab.addresses()), f"/v1/accounts/{account}")
            if "balance" in answer:
                return int(answer["balance"])
            time.sleep(0.2)


class Round:
    """One change and a few more changes or faults, and then their repair. At most one disk is spoilt."""

    def __init__(self, lab, rng, copies):
        self.lab, self.rng, self.copies = lab, rng, copies
        self.removing, self.has_spoilt = [], False

    def disk(self, name):
        """Returns a key that changes when the machine is replaced, and its data directory."""
        node = self.lab.nodes()[name]
        return (name, node["since"]), self.lab.dir / node["data"]

    def copy_a_disk(self):
        name = self.rng.choice(sorted(self.lab.nodes()))
        key, data = self.disk(name)
        if key not in self.copies and self.lab.do("stop", name):
            self.copies[key] = shutil.copytree(data, self.lab.root / f"copy-{len(self.copies)}")
            self.lab.do("start", name)

    def order(self, *words):
        say(*words, "->", self.lab.run(*words, "--wait", 0).returncode)

    def change(self):
        lab, rng = self.lab, self.rng
        names, site = sorted(lab.nodes()), rng.choice("ab")
        own = sorted(lab.named(site))
        kind = rng.choice(["add", "add", "remove", "remove", "replace", "drain", "evict", "stop"])
        if kind == "add" and len(own) < 7:
            unused = [name for n in range(1, 9) if (name := f"{site}{n}") not in names + self.removing]
            lab.do("add", rng.choice(unused), timeout=20)
        elif kind == "remove" and len(own) > 3:
            self.removing.append(rng.choice(own))
            lab.do("remove", self.removing[-1], timeout=rng.choice([0.15, 0.3, 0.6]))
        elif kind == "replace":
            name = rng.choice([it for it in names if it not in self.removing])
            lab.ended.add(name)
            lab.do("replace", name, timeout=20)
        elif kind == "drain":
            self.order("drain", rng.choice([*own, site]))
        elif kind == "evict":
            self.order("evict", site)
        elif kind == "stop":
            lab.do("stop", rng.choice([*names, site, "all"]), timeout=20)

    def fault(self):
        lab, rng = self.lab, self.rng
        kind = rng.choice(["link", "link", "cut", "kill", "kill", "pause", "old", "wipe"])
        name = rng.choice(sorted(lab.nodes()))
        if kind == "link":
            lab.do("cut", "a:b")
        elif kind == "cut":
            lab.do("cut", f"{rng.choice([name, 'a', 'b'])}:{rng.choice(['all', 'a', 'b', 'witness'])}")
        elif kind in ("kill", "pause"):
            lab.do(kind, rng.choice([name, name, "a", "b", "all"]))
        elif not self.has_spoilt and name not in self.removing:
            self.has_spoilt = True
            key, data = self.disk(name)
            lab.do("wipe" if kind == "wipe" else "kill", name)
            if kind == "old" and key in self.copies:
                say("an earlier disk for", name)
                shutil.rmtree(data)
                shutil.copytree(self.copies[key], data)
            lab.do("start", name)

    def undo_orders(self):
        """Undoes the drains and evictions, and returns whether the cluster has nothing left to do."""
        status = self.lab.status()
        if status.get("evicted"):
            self.order("evict", status["evicted"], "--undo")
        for node in status.get("nodes", []):
            if node["drain_state"] == "drained" and not node["leaving"]:
                self.order("drain", node["name"], "--undo")
        return self.lab.is_normal() and not status.get("waiting_for")

    def run(self):
        lab, rng = self.lab, self.rng
        if rng.random() < 0.6:
            self.copy_a_disk()
        for step in [self.change, *rng.choices([self.change, self.fault, self.fault], k=rng.randint(1, 3))]:
            step()
            time.sleep(rng.choice([0, 0, 0.05, 0.3, 1]))
        time.sleep(rng.choice([0.3, 2]))
        lab.do("heal")
        lab.do("resume", "all")
        if rng.random() < 0.25:
            lab.do("kill", "all")
        lab.do("start", "all")
        self.undo_orders()
        for name in sorted(set(self.removing)):
            lab.do("remove", name, timeout=100)
        if not wait_until(self.undo_orders, 75):
            lab.wrong.append(f"not normal 75 s after the repairs: {lab.run('status').stdout}")


def main(directory, seed, seconds, machines):
    with Lab(directory, machines) as lab:
        traffic, rng = Traffic(lab), random.Random(seed)
        copies: dict = {}
        end = time.monotonic() + int(seconds)
        while time.monotonic() < end and not lab.wrong:
            Round(lab, rng, copies).run()
        traffic.conclude()
        if not lab.wrong and (verified := lab.run("verify")).returncode:
            lab.wrong.append(f"verify: {verified.stdout}{verified.stderr}")


if __name__ == "__main__":
    main(*sys.argv[1:])
