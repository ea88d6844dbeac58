"""One request with a wrong standby's ID ends the present standby. With the greatest ID, no new one can be
set up, and `restore` panics.

Under the two-person rule, an operator with only the role `cluster` sends `POST /v1/policy` with a
`give_up_standby` that names no standby of this ledger. The real standby stops for good, and revoking
that operator does not help. `standby remove` then copies the wrong ID into the cluster file.

With --control the request names the real standby. A new one is then accepted, and the restore works.
"""

import json
import time

from helpers.lab import CONTROL, Lab, bug, not_reached, right, until
from helpers.operators import ACCOUNTS, far, hold_key, issue, must, named, new_id, standby_follows

with Lab(ACCOUNTS, "--standby", "--partitions", 2) as lab:
    until(lambda: standby_follows(lab), 60) or not_reached("the standby does not follow")
    issue(lab, "first", "cluster"), issue(lab, "second", "cluster")
    must(lab.run("approvals", "on", "--id", new_id()), "approvals on")
    id = lab.status()["standby"]["id"] if CONTROL else "ffffffff-ffff-ffff-ffff-ffffffffffff"
    print(
        "give_up_standby:",
        lab.final("first", "POST", "/v1/policy", {"give_up_standby": id}, headers=named(lab))[0],
    )
    must(lab.run("certs", "revoke", "--operator", "first", "--as", "second"), "the revocation")
    time.sleep(4)
    print(far(lab).run("standby", "status").stdout)
    found = ["the real standby has stopped"] * (not CONTROL and not until(lambda: standby_follows(lab), 10))

    # What the manual offers: remove the standby, and set up a new one.
    lab.do("kill", "standby")
    (
        must(lab.run("standby", "remove"), "standby remove"),
        must(lab.run("backup", "take", "--to", lab.root / "backups"), "the backup"),
    )
    new, hosts = lab.root / "new", lambda site: ",".join(f"127.0.{site}.{n}" for n in (1, 2, 3))
    made = lab.run(
        "standby",
        "init",
        "--of",
        lab.dir / "lab.json",
        "--dir",
        new,
        "--site-a",
        hosts(231),
        "--site-b",
        hosts(232),
        "--witness",
        "127.0.233.1",
    )
    print("standby init:", made.returncode, made.stderr)
    if made.returncode == 0:
        hold_key(lab, "new", new / "operator/standby")
        report = {
            "standby": json.loads((new / "cluster.json").read_text())["id"],
            "machine": "a1",
            "neighbours": [],
            "newest_rules": 9,
        }
    if (
        made.returncode
        or lab.final("new", "POST", "/v1/standby/reports", report, headers=named(lab))[0] != 200
    ):
        found.append("no new one can be set up")

    lab.do("wipe", "all")
    restored = lab.run("lab", "restore", "--from", lab.root / "backups", "--dir", lab.dir)
    print("restore:", restored.returncode, restored.stderr[-300:])
    found += ["the restore fails"] * bool(restored.returncode)
    bug(", and ".join(found)) if found else right("a new standby is accepted, and the restore works")
