"""Regions of machines that are installed from bundles, and reached by --shell."""

import json
import os
import random
import subprocess
import threading
import uuid

from helpers.lab import MERIDIAN, Lab, until
from helpers.mixed_load import Link

NAMES = ["a1", "a2", "a3", "b1", "b2", "b3", "witness"]
SYSTEMCTL = f"""#!/bin/sh
cd "$(dirname "$0")"
exec 9>running
export MERIDIAN_CLOCK_SYNCHRONIZED=/
case $1 in
start)
    flock -n 9 || exit 0
    . etc/meridian/node.env
    rm -f started; mkfifo started
    ( "{MERIDIAN}" $ROLE --cluster etc/meridian/cluster.json --data var/lib/meridian & echo $! >started; wait ) </dev/null >>log 2>&1 &
    cat started >pid ;;
stop) flock -n 9 || {{ kill -9 "$(cat pid)"; flock 9; }} ;;
esac
"""
SSH = f"""#!/bin/sh
cd "$(dirname "$0")"
[ ! -e unreachable ] || {{ echo "no route to host" >&2; exit 255; }}
export MERIDIAN_NODE_CLUSTER=etc/meridian/cluster.json MERIDIAN_NODE_DATA=var/lib/meridian MERIDIAN_NODE_SYSTEMCTL=./systemctl
shift
exec "{MERIDIAN}" "$@"
"""


class Region(Lab):
    """The operator's files are in `files`, and the machines in `place`."""

    def __init__(self, root, files, place, network):
        self.root, self.dir, self.place, self.network, self.program, self._tls = (
            root,
            root / files,
            root / place,
            network,
            MERIDIAN,
            {},
        )
        self.env = {**os.environ, "MERIDIAN_CLUSTER": str(self.dir / "cluster.json")}
        self.shell = f"--shell={self.place}/{{name}}/ssh"
        hosts = lambda first: ",".join(f"{network}.{first + n}" for n in range(3))
        self.layout = [
            "--dir",
            self.dir,
            "--site-a",
            hosts(1),
            "--site-b",
            hosts(4),
            "--witness",
            f"{network}.7",
        ]

    @property
    def file(self):
        return json.loads((self.dir / "cluster.json").read_text())

    def must(self, *words, **more):
        done = self.run(*words, "--json", **more)
        if done.returncode:
            raise RuntimeError(f"{words}: {done.stdout} {done.stderr}")
        return json.loads(done.stdout)

    def systemctl(self, action, names=NAMES):
        for name in names:
            if (self.place / name / "systemctl").exists():
                subprocess.run([self.place / name / "systemctl", action], timeout=60)

    def install(self, names=NAMES):
        self.must("pack")
        for name in names:
            self.must("install", self.dir / f"bundles/{name}.tar", "--root", self.place / name)
            for file, text in (("systemctl", SYSTEMCTL), ("ssh", SSH)):
                (self.place / name / file).write_text(text)
                (self.place / name / file).chmod(0o755)

    def create(self, accounts, partitions=6, **settings):
        self.must("init", *self.layout, "--single-operator", "--partitions", partitions)
        for member in sorted({row[1] for row in accounts}):
            self.must("certs", "issue", "--member", member)
        (self.dir / "cluster.json").write_text(json.dumps({**self.file, **settings}))
        self.install()
        self.systemctl("start")
        self.await_normal()
        (self.root / "accounts.csv").write_text(
            "account,member,opening_balance,overdraft_limit\n"
            + "".join(",".join(map(str, row)) + "\n" for row in accounts)
        )
        self.must("accounts", "import", self.root / "accounts.csv")

    def await_normal(self):
        if not until(
            lambda: self.status().get("mode") in ("normal", "degraded") and not self.status().get("grant"),
            90,
            0.5,
        ):
            raise RuntimeError(self.run("status").stdout)

    def follow(self, ledger, names=NAMES):
        self.must("standby", "init", "--of", ledger.dir / "cluster.json", *self.layout)
        self.systemctl("stop")
        self.install()
        self.systemctl("start", names)
        states = lambda: {
            m["name"]: m["state"]
            for m in json.loads(self.run("standby", "status", self.shell, "--json").stdout)["machines"]
            if m["name"] in names
        }
        if not until(lambda: set(states().values()) == {"following"}, 90, 0.5):
            raise RuntimeError(self.run("standby", "status", self.shell).stdout)


def pump(lab, batches, hold_seconds=None, accounts=(100, 201, 302)):
    """Batches of 1,000 transfers between a few accounts, so that statements are long."""

    def some(count):
        link = Link(lab)
        for _ in range(count):
            debit, credit = random.sample(accounts, 2)
            rows = [
                {
                    "id": str(uuid.uuid4()),
                    "debit": str(debit),
                    "credit": str(credit),
                    "amount": "1",
                    "reference": "x" * 30,
                }
                for _ in range(1000)
            ]
            for row in rows if hold_seconds else ():
                row["hold_seconds"] = hold_seconds
            link.call(debit // 100, "POST", "/v1/transfers/batch", {"transfers": rows})
            pumped.append(rows[0])

    threads = [threading.Thread(target=some, args=(batches // 4,)) for _ in range(4)]
    [t.start() for t in threads], [t.join() for t in threads]


pumped = []
