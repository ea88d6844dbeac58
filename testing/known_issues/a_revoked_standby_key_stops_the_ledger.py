"""A standby's key that has been revoked still stops the whole ledger, through one node that has missed the
revocation.

Node b3 is down. The operator `standby` is rotated, and `certs revoke` of its old key succeeds. Node b3
starts, and does not reach its peers yet. The revoked key sends it two reports of "another history".
Once the link is back, every node takes that for the proof of a loss.

With --displace the key sends one report as a later standby instead. The ledger then gives the real one
up for good.
With --control b3 runs during the revocation, and so refuses the key.
"""

import sys
import time

from helpers.lab import CONTROL, Lab, bug, not_reached, right, until
from helpers.operators import ACCOUNTS, cut_off, far, hold_key, must, named, settles, standby_follows

DISPLACE = "--displace" in sys.argv

with Lab(ACCOUNTS, "--standby", "--partitions", 2) as lab:
    until(lambda: standby_follows(lab), 60) or not_reached("the standby does not follow")
    real, standby = lab.status()["standby"]["id"], far(lab)
    hold_key(lab, "old", standby.dir / "operator/standby")
    rotated = must(standby.run("certs", "rotate", "--operator", "standby"), "the rotation")
    keep = rotated.stdout.split("--keep ")[1].split()[0]
    lab.do("kill", "standby")
    if not CONTROL:
        lab.do("kill", "b3")
    settles(lab) or not_reached("the ledger does not serve")
    revoke = ("certs", "revoke", "--operator", "standby", "--superseded", "--keep", keep, "--force")
    print(
        until(lambda: (it := standby.run(*revoke)).returncode == 0 and it.stdout, 60, 1)
        or not_reached("the revocation failed")
    )
    if lab.call("old", "GET", "/v1/status")[0] not in (0, 401):
        not_reached("a1 still admits the old key")
    cut_off(lab, "b3")
    if not CONTROL:
        lab.do("start", "b3")
    until(lambda: lab.call("operator", "GET", "/v1/status", node="b3")[0] == 200) or not_reached(
        "b3 does not answer"
    )

    report = {
        "standby": real,
        "neighbours": [],
        "position": {"epoch": 1, "time": 1, "partitions": []},
        "newest_rules": 9,
    }
    if DISPLACE:
        reports = [report | {"machine": "x1", "standby": "ffffffff-0000-7000-8000-000000000000"}]
    else:
        reports = [report | {"machine": name, "stopped": "other_history"} for name in ("x1", "x2")]
    for report in reports:
        print(
            "a report with the revoked key:",
            lab.call("old", "POST", "/v1/standby/reports", report, node="b3", headers=named(lab)),
        )
    lab.do("heal"), lab.do("start", "standby")
    time.sleep(10)

    serving = [node for node in ("a1", "b1") if settles(lab, node, 15)]
    status = lab.status()
    print("mode:", status.get("mode"), status.get("waiting_for"), "standby:", status.get("standby"))
    if not serving:
        bug("a key that was first used after its revocation had succeeded has stopped the ledger")
    if (status.get("standby") or {}).get("id") != real:
        print(standby.run("standby", "status").stdout)
        bug("a key that was first used after its revocation had succeeded has ended the real standby")
    right("the revoked key has had no effect")
