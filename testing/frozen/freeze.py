#!/usr/bin/env python3
"""Has one release write data directories and backups, and freezes them with the answers it gave.

    testing/frozen/freeze.py PROGRAM testing/frozen/COMMIT

README.md says what the archives hold.
"""

import argparse
import contextlib
import hashlib
import http.client
import itertools
import json
import random
import shutil
import ssl
import subprocess
import tempfile
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Json = dict[str, Any]

ACCOUNTS, MEMBERS = range(1, 13), range(1, 5)
EMPTY, FULL, UNKNOWN = 13, 2**64 - 1, 99
REVOKED_MEMBER, CAPPED_MEMBER, STOPPED_MEMBER = 3, 3, 1
# A fifth member's accounts have open holds. Nothing is asked about them, as the holds will expire.
HOLDING = [20, 21]
NODES = ["a1", "a2", "a3", "b1", "b2", "b3", "witness"]
CLUSTER_FILES = ["lab.json", "state.json", "ca.pem", "authority", "issued", "members", "operator", "sites"]
# The later release runs these again, and must print the same.
COMMANDS = ["settlement report 1 --directory banks.csv", "seal check seals/2.json --signer signer.pem"]
COMMAND_FILES = ["commands.json", "banks.csv", "seals", "signer.pem"]
# The longest life that a certificate can have, so that no test expires.
DAYS = 65535
PATIENCE_SECONDS = 300


def wait_for(what: str, attempt: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (result := attempt()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)
    return result


class Lab:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.dir = program, folder
        self.random = random.Random(1)
        self.transfers: list[Json] = []
        self.changes: list[Json] = []
        self.steps: list[tuple[str, Json]] = []
        self.cutoffs = 0

    def run(self, *words: object, cluster: str = "lab.json") -> Json:
        where = "--dir=." if words[0] == "lab" else f"--cluster={cluster}"
        command = [str(self.program), *map(str, words), where, "--json"]
        return json.loads(subprocess.check_output(command, cwd=self.dir))

    def connect(self, address: str, holder: str) -> http.client.HTTPSConnection:
        tls = ssl.create_default_context(cafile=self.dir / "ca.pem")
        tls.load_cert_chain(self.dir / f"{holder}.pem", self.dir / f"{holder}.key")
        return http.client.HTTPSConnection(address, context=tls, timeout=10)

    def call_once(self, path: str, body: Json | None) -> tuple[int, Json] | None:
        lab = json.loads((self.dir / "lab.json").read_text())
        connection = self.connect(lab["nodes"][0]["api"], "operator/operator")
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            method, text = ("POST", json.dumps(body)) if body else ("GET", None)
            headers = {"Content-Type": "application/json", "Meridian-Ledger": lab["id"]}
            connection.request(method, path, text, headers)
            response = connection.getresponse()
            if response.status != 503:
                return response.status, json.load(response)
        return None

    def call(self, path: str, body: Json | None = None) -> tuple[int, Json]:
        return wait_for(path, lambda: self.call_once(path, body))

    def post(self, path: str, body: Json) -> None:
        status, answer = self.call(path, body)
        assert status == 200, answer

    def new_id(self) -> str:
        return str(uuid.UUID(int=self.random.getrandbits(128)))

    def new_transfer(self) -> Json:
        debit, credit = self.random.sample([*ACCOUNTS, EMPTY, FULL, UNKNOWN], 2)
        amount = self.random.choice([1, 30, 70, 900, 20_000])
        fields = {"id": self.new_id(), "debit": debit, "credit": credit, "amount": amount}
        self.transfers.append({name: str(value) for name, value in fields.items()})
        return self.transfers[-1]

    def send_batch(self, ordered: bool) -> None:
        batch = {"transfers": [self.new_transfer() for _ in range(30)], "ordered": ordered}

        def is_decided() -> bool:
            _, answer = self.call("/v1/transfers/batch", batch)
            return all(result["outcome"] != "retry" for result in answer["results"])

        wait_for("a batch", is_decided)

    def change(self, action: str, **fields: object) -> None:
        self.changes.append({"id": self.new_id(), "action": action, **fields})
        self.post("/v1/changes", self.changes[-1])

    def create(self, *options: object) -> None:
        rows = [f"{number},{MEMBERS[number % 4]},{1000 * number},500" for number in ACCOUNTS]
        rows += [f"{EMPTY},1,0,0", f"{FULL},2,{2**63 - 50},0"]
        rows += [f"{number},5,1000,0" for number in HOLDING]
        accounts = self.dir.with_name("accounts.csv")
        accounts.write_text("\n".join(["account,member,opening_balance,overdraft_limit", *rows]))
        self.run("lab", "up", "--accounts", accounts, *options)
        self.prolong("--operator=operator", *(f"--member={member}" for member in MEMBERS))
        self.prolong_nodes()
        self.change("close", account=str(EMPTY))
        self.change("block", account=str(ACCOUNTS[-1]))
        self.run("certs", "revoke", "--member", REVOKED_MEMBER)
        self.run("limits", "set", 2, "--transfers", 5000)

    def prolong(self, *holders: str, cluster: str = "lab.json") -> None:
        self.run("certs", "rotate", "--days", DAYS, *holders, cluster=cluster)

    def prolong_nodes(self) -> None:
        self.run("lab", "down")
        for cluster in self.dir.glob("**/lab.json"):
            self.prolong(*(f"--node={name}" for name in NODES), cluster=str(cluster))
        self.run("lab", "up")

    def make_payments(self) -> None:
        """Ends a hold in each way and leaves one open, and has a member open and block an account."""

        def hold(seconds: int, *steps: tuple[str, Json], **terms: object) -> str:
            leg = {"debit": "8", "credit": "9", "amount": "40"}
            self.transfers.append({"id": self.new_id(), **leg, "hold_seconds": seconds, **terms})
            self.post("/v1/transfers", self.transfers[-1])
            path = f"/v1/transfers/{self.transfers[-1]['id']}"
            for step, body in steps:
                self.steps.append((f"{path}/{step}", body))
                self.post(*self.steps[-1])
            return path

        self.change("fund", account="8", amount="1000")
        a_return = ("returns", {"return_id": self.new_id(), "amount": "7", "code": "AC04"})
        fee = {"debit": "8", "credit": "5", "amount": "2"}
        hold(600, ("post", {"amount": "40"}), a_return, linked=[fee], reference="INV 7")
        hold(600, ("post", {"amount": "15"}))
        hold(600, ("void", {"code": "AM04"}))
        hold(600, deadline="2020-01-01T00:00:00Z")
        brief = hold(1)
        wait_for("an expiry", lambda: self.call(brief)[1]["state"] == "expired")
        leg = {"debit": str(HOLDING[0]), "credit": str(HOLDING[1]), "amount": "3"}
        self.post("/v1/transfers", {"id": self.new_id(), **leg, "hold_seconds": 604_800})
        self.change("withdraw", account="8", amount="11")
        self.change("set_quota", member=1, quota=self.cutoffs + 1)
        own = str(100 + self.cutoffs)
        self.post("/v1/members/1/accounts", {"account": own})
        self.run("accounts", "block", own, "--member", 1)

    def restrict_members(self) -> None:
        """Leaves one member at its cap and another with its debits stopped, and has each declined for it."""
        self.change("set_cap", member=CAPPED_MEMBER, cap="0", warn_below="10")
        self.change("stop_debits", member=STOPPED_MEMBER)
        for debit, reason in [("6", "cap_exceeded"), ("8", "debits_stopped")]:
            self.change("set_limit", account=debit, overdraft_limit="1000000")
            self.transfers.append({"id": self.new_id(), "debit": debit, "credit": "9", "amount": "500000"})
            _, answer = self.call("/v1/transfers", self.transfers[-1])
            assert answer["reason"] == reason, answer

    def settle_and_seal(self) -> None:
        rows = [f"{MEMBERS[number % 4]},BANKFRP{number},,{number}" for number in range(5, 9)]
        (self.dir / "banks.csv").write_text("\n".join(["member,agent,iban,account", *rows, ""]))
        shutil.copy(self.dir / "operator/operator.pem", self.dir / "signer.pem")
        self.run("settlement", "book", 1, "--directory", "banks.csv", "--except", 4)
        for cutoff in (1, 2):
            self.run("seal", "make", cutoff, "--dir", "seals")
        outputs = {words: self.run(*words.split()) for words in COMMANDS}
        (self.dir / "commands.json").write_text(json.dumps(outputs, indent=1))

    def do_business(self) -> None:
        """Makes transfers with every outcome, changes of every kind, and a cut-off."""
        account = str(self.random.choice(ACCOUNTS))
        self.change("reinstate", member=4)
        self.change("resume_debits", member=STOPPED_MEMBER)
        self.make_payments()
        self.change("fund", account=account, amount="777")
        self.change("set_limit", account=account, overdraft_limit="2500")
        self.change("close", account=account)
        self.change("block", account=account)
        self.send_batch(ordered=False)
        self.post("/v1/cutoffs", {"id": self.new_id()})
        self.cutoffs += 1
        self.change("unblock", account=account)
        self.change("suspend", member=4)
        self.restrict_members()
        self.send_batch(ordered=True)

    def confirm_blocks(self) -> None:
        ledger = json.loads((self.dir / "lab.json").read_text())["id"]
        self.run("members", "confirm-blocks", "--all", "--ledger", ledger, "--timeout", 60)

    def recover_from_a_disaster(self) -> None:
        """Kills every node under load, so that the recovery has unfinished epochs to cut off."""
        is_over = threading.Event()

        def send() -> None:
            while not is_over.is_set() and self.call_once("/v1/transfers", self.new_transfer()):
                pass

        sender = threading.Thread(target=send)
        sender.start()
        self.run("lab", "kill", "all")
        is_over.set()
        sender.join()
        self.run("recover", "--lost", "b3", "--yes")
        self.run("lab", "wipe", "b3")
        self.run("lab", "up")

    def pad_the_log(self) -> None:
        """One opening, repeated, changes nothing and compresses well."""
        terms = {"member": 2, "opening_balance": str(2**63 - 50), "overdraft_limit": "0"}
        self.post("/v1/accounts", {"accounts": [{"account": str(FULL), **terms}] * 5000})

    def move_history_to_the_stores(self) -> None:
        """Fills the first segment with bulky payments, and waits until every node reads it from the stores.

        Their IDs are ordered by time, so that only the object's table has them afterwards.
        """
        there, back = (
            {"debit": str(a), "credit": str(b), "amount": "1"} for a, b in (HOLDING, HOLDING[::-1])
        )

        def pay() -> bool:
            first = time.time_ns() // 10**6 << 80 | 7 << 76 | 2 << 62
            terms = {**there, "linked": [there] * 3, "reference": "R" * 35}
            undoing = {**back, "linked": [back] * 3, "reference": "R" * 35}
            batch = [{"id": str(uuid.UUID(int=first + it)), **[terms, undoing][it % 2]} for it in range(200)]
            self.post("/v1/transfers/batch", {"transfers": batch})
            self.transfers.append(batch[0])
            return any(self.dir.glob("nodes/a1/data/archive/0/*1.packed"))

        def pad() -> bool:
            self.pad_the_log()
            return len(list(self.dir.glob("nodes/*/data/archive/0/watermark"))) == 6

        wait_for("a full segment", pay)
        # A tenth of a segment more, which is more than stays on the disks.
        for _ in range(20):
            pay()
        wait_for("every node's watermark", pad)

    def note_the_objects(self) -> None:
        """An object cannot be compressed, and follows from the backup. So only its digest is kept."""
        store = self.dir / "object-stores/a.objects"
        digests = {
            str(it.relative_to(store)): hashlib.sha256(it.read_bytes()).hexdigest()
            for it in store.glob("v1/*/*/*/*")
        }
        (self.dir / "objects.json").write_text(json.dumps(digests, indent=1))

    def make_fallbacks(self) -> None:
        """Site A takes the grant, and site B keeps a fallback when it writes its next checkpoint.

        That takes 40 MB of log.
        """
        self.run("evict", "b")

        def pad() -> bool:
            self.pad_the_log()
            fallbacks = list(self.dir.glob("nodes/b?/data/fallback/*/*/log"))
            return len(fallbacks) == 3 and len(list(self.dir.glob("nodes/*/data/checkpoints/*.1"))) == 6

        wait_for("fallbacks", pad)

    def let_the_logs_settle(self) -> None:
        """The audit log notes a payment after its answer, and the evicted site must have those notes too."""

        def is_settled() -> bool:
            before = self.call("/v1/audit", None)
            time.sleep(2)
            nodes = self.call("/v1/status", None)[1]["nodes"]
            return before == self.call("/v1/audit", None) and not any(it["entries_behind"] for it in nodes)

        wait_for("every node to have every entry", is_settled)

    def leave_site_a_alone(self) -> None:
        self.run("verify", "--wait", 60)
        self.run("lab", "kill", "b")
        wait_for("the grant", lambda: self.call("/v1/status")[1]["grant"] == "a")

    def answers(self) -> list[Json]:
        """Asks everything that the ledger can tell, and sends every decided ID again."""
        answers = []

        def ask(path: str, body: Json | None = None) -> Json:
            status, answer = self.call(path, body)
            answers.append({"path": path, "body": body, "status": status, "answer": answer})
            return answer

        for transfer in self.transfers:
            if ask(f"/v1/transfers/{transfer['id']}").get("outcome") in ("settled", "declined"):
                ask("/v1/transfers", transfer)
        ask("/v1/transfers", self.transfers[0] | {"amount": "2"})
        for step in self.steps:
            ask(*step)
        for change in self.changes:
            ask("/v1/changes", change)
        for account in [*ACCOUNTS, EMPTY, FULL, UNKNOWN]:
            ask(f"/v1/accounts/{account}")
            ask(f"/v1/accounts/{account}/statement")
            ask(f"/v1/accounts/{account}/statement?after_cutoff=1&through_cutoff=2")
        for member in MEMBERS:
            cursor = ""
            while (page := ask(f"/v1/members/{member}/feed?limit=5&after={cursor}"))["postings"]:
                cursor = page["next"]
        for member, what in itertools.product(MEMBERS, ["position", "accounts", "declines"]):
            # A position's time is that of the question.
            ask(f"/v1/members/{member}/{what}").pop("time", None)
        ask("/v1/cutoffs")
        for cutoff in range(1, self.cutoffs + 1):
            ask(f"/v1/cutoffs/{cutoff}")
        ask("/v1/audit")
        ask("/v1/policy")
        return answers

    def pack(self, archive: Path, names: list[str]) -> None:
        """Leaves the objects out. The replicas' copies of a file go side by side, where xz sees them."""
        found = (it for name in names for it in [self.dir / name, *(self.dir / name).rglob("*")])
        paths = [it.relative_to(self.dir) for it in sorted(found, key=lambda it: (it.is_file(), it.name, it))]
        tar = ["tar", "--no-recursion", "--owner=0", "--group=0", "--numeric-owner", f"-C{self.dir}"]
        subprocess.run([*tar, "-rf", archive, *(it for it in paths if "v1" not in it.parts)], check=True)

    def freeze(self, archives: dict[Path, list[str]]) -> None:
        """Packs some folders into each archive, with the cluster's files and the answers.

        The nodes are killed first, so the logs are as a crash leaves them, and lack the questions.
        """
        self.run("lab", "down")
        for archive, folders in archives.items():
            self.pack(archive, [*CLUSTER_FILES, *folders])
        self.run("lab", "start", "all")
        if (self.dir / "standby").exists():
            self.run("lab", "start", "standby")
        (self.dir / "answers.json").write_text(json.dumps(self.answers(), indent=1))
        for archive in archives:
            self.pack(archive, ["answers.json"])
            compress(archive)


def compress(archive: Path) -> None:
    subprocess.run(["xz", "-9", "-T1", archive], check=True)


@contextlib.contextmanager
def empty_lab(program: Path) -> Iterator[Lab]:
    lab = Lab(program, Path(tempfile.mkdtemp()) / "lab")
    lab.dir.mkdir()
    try:
        yield lab
    finally:
        lab.run("lab", "down")
        shutil.rmtree(lab.dir.parent)


@contextlib.contextmanager
def new_lab(program: Path, *options: object) -> Iterator[Lab]:
    with empty_lab(program) as lab:
        lab.create(*options)
        for _ in range(2):
            lab.do_business()
            lab.run("backup", "take", "--to", lab.dir / "backups")
        yield lab


def freeze_young_and_seasoned(program: Path, out: Path) -> None:
    with new_lab(program, "--partitions", 3) as lab:
        lab.freeze({out / "backups.tar": ["backups"], out / "young.tar": ["nodes"]})

        lab.run("lab", "restore", "--from", lab.dir / "backups")
        lab.prolong_nodes()
        lab.confirm_blocks()
        for step in (lab.recover_from_a_disaster, lab.make_fallbacks):
            lab.do_business()
            step()
        lab.do_business()
        lab.let_the_logs_settle()
        lab.freeze({out / "seasoned.tar": ["nodes"]})


def freeze_offloaded(program: Path, out: Path) -> None:
    with new_lab(program, "--partitions", 1, "--keep-local", "1MB") as lab:
        lab.move_history_to_the_stores()
        lab.do_business()
        lab.run("backup", "take", "--to", lab.dir / "backups")
        lab.note_the_objects()
        lab.freeze({out / "offloaded.tar": ["nodes", "backups", "object-stores", "objects.json"]})


def freeze_witnessed(program: Path, out: Path) -> None:
    with new_lab(program, "--partitions", 2) as lab:
        lab.leave_site_a_alone()
        lab.do_business()
        lab.settle_and_seal()
        lab.freeze({out / "witnessed.tar": ["nodes", *COMMAND_FILES]})


def freeze_standby(program: Path, out: Path) -> None:
    with new_lab(program, "--partitions", 2) as lab:
        # This makes the standby, which takes the operator's prolonged certificate with it.
        lab.run("lab", "up", "--standby")
        lab.prolong_nodes()
        lab.do_business()
        time.sleep(2)  # The audit log notes some acts after their answers.
        lab.run("lab", "up")  # It returns once the standby has a new cut.
        lab.freeze({out / "standby.tar": ["standby"]})


def freeze_relay(program: Path, out: Path) -> None:
    messages = {"payment": "<Document>Zo\u00eb</Document>", "recall.1": "<Document/>", "long": "x" * 60_000}
    with empty_lab(program) as lab:
        lab.run("lab", "up", "--sample", 10, "--iso20022")
        relay = json.loads((lab.dir / "iso20022.json").read_text())["relays"][0]
        with contextlib.closing(lab.connect(relay, "members/1")) as connection:
            for key, body in messages.items():
                connection.request("PUT", f"/v1/messages/{key}?to=2", body.encode())
                response = connection.getresponse()
                assert response.status // 100 == 2, response.read()
                response.read()
        lab.run("lab", "kill", "relays")
        (lab.dir / "messages.json").write_text(json.dumps(messages))
        lab.pack(out / "relay.tar", ["iso20022/relay-a", "messages.json"])
        compress(out / "relay.tar")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("out", type=Path)
    args = parser.parse_args()
    args.out.mkdir()
    parts = [freeze_young_and_seasoned, freeze_offloaded, freeze_witnessed, freeze_standby, freeze_relay]
    with ThreadPoolExecutor(len(parts)) as pool:
        list(pool.map(lambda freeze: freeze(args.program.resolve(), args.out.resolve()), parts))


if __name__ == "__main__":
    main()
