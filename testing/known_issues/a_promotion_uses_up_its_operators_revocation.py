"""Whoever promotes a standby cannot revoke a stolen operator's key for the next 24 hours.

Under the two-person rule one operator alone can revoke one other operator a day. The promotion's own
revocations are counted against that.
With --control a colleague, who did not run the promotion, revokes the key.
"""

import shutil

from helpers.lab import CONTROL, Lab, bug, not_reached, right, until
from helpers.operators import ACCOUNTS, far, hold_key, issue, must, new_id, standby_follows

with Lab(ACCOUNTS, "--standby", "--partitions", 2) as lab:
    until(lambda: standby_follows(lab), 60) or not_reached("the standby does not follow")
    issue(lab, "colleague", "cluster"), issue(lab, "stolen", "treasury")
    must(lab.run("approvals", "on", "--id", new_id()), "approvals on")
    new = far(lab)
    [shutil.copy(it, new.dir / "operator") for it in (lab.dir / "operator").glob("colleague.*")]
    lab.do("wipe", "all")
    must(new.run("standby", "promote", "--stopped", "a,b", "--yes"), "the promotion")
    until(
        lambda: new.run("members", "confirm-blocks", "--all", "--ledger", new.file["id"]).returncode == 0,
        60,
        1,
    ) or not_reached("the blocks were not confirmed")
    hold_key(new, "stolen", lab.dir / "operator/stolen")
    new.final("stolen", "GET", "/v1/members")[0] == 200 or not_reached(
        "the key does not work in the promoted ledger"
    )
    revoked = new.run(
        "certs", "revoke", "--operator", "stolen", "--as", "colleague" if CONTROL else "operator"
    )
    print(f"certs revoke: exit {revoked.returncode}\n{revoked.stdout}{revoked.stderr}")
    if new.final("stolen", "GET", "/v1/members", seconds=5)[0] == 200:
        bug(
            "the operator who ran the promotion has revoked nobody, and cannot revoke one key"
        ) if "second operator" in revoked.stdout + revoked.stderr else not_reached(
            "the revocation failed otherwise"
        )
    right("the key is revoked")
