"""A restore loses `approvals on` and a revocation, if another admin host made them after the backup.

One operator then creates money alone, with a key that was revoked. Right: that funding is refused. With
--control the backup is taken after both acts.
"""

from helpers.lab import CONTROL, Lab, bug, not_reached, right, until
from helpers.operators import ACCOUNTS, issue, must, new_id, other_host

with Lab(ACCOUNTS, "--partitions", 2) as lab:
    issue(lab, "first", "treasury"), issue(lab, "second", "treasury")
    host, take = (
        other_host(lab),
        lambda: must(lab.run("backup", "take", "--to", lab.root / "backups"), "the backup"),
    )
    CONTROL or take()
    must(host.run("approvals", "on", "--id", new_id()), "approvals on")
    must(host.run("certs", "revoke", "--operator", "second"), "the revocation")
    CONTROL and take()
    lab.do("wipe", "all")
    lab.do("restore", "--from", lab.root / "backups")
    until(
        lambda: lab.run("members", "confirm-blocks", "--all", "--ledger", lab.file["id"]).returncode == 0,
        30,
        1,
    ) or not_reached("the blocks were not confirmed")
    found = []
    for who, what in (
        ("first", "one operator has funded an account alone"),
        ("second", "so has a revoked key"),
    ):
        status, answer = lab.final(
            who,
            "POST",
            "/v1/changes",
            {"id": new_id(), "action": "fund", "account": "70", "amount": "5000"},
            seconds=15,
        )
        print(who, status, answer)
        found += [what] * (status == 200 and answer.get("outcome") == "done")
    bug(", and ".join(found)) if found else right("the rule and the revocation are kept")
