"""A feed cursor whose `complete_through` names a lost cut-off is accepted, once the new ledger has taken a
cut-off of that number.

Member 2 gets an account with 500, and reads its feed through cut-off 1. A restore loses both. The
operator takes cut-off 1 again, in which the member's position is 500 less. Right: the member's cursor
gets `cursor_lost`. The control sends the cursor before the new cut-off is taken.
"""

import uuid

from helpers.faults import ACCOUNTS, must_pay
from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer, until

with Lab(ACCOUNTS, "--partitions", 2) as lab:

    def take_cutoff():
        lab.final("operator", "POST", "/v1/cutoffs", {"id": str(uuid.uuid4())})[1].get(
            "cutoff"
        ) == "1" or not_reached("cut-off 1 was not taken")
        return lab.final(2, "GET", "/v1/cutoffs/1")[1]["positions"][0]["balance"]

    must_pay(lab, transfer(1, 2, 100))
    lab.run("backup", "take", "--to", lab.root / "backups").returncode and not_reached("no backup")
    lab.final(
        "operator",
        "POST",
        "/v1/accounts",
        {"accounts": [{"account": "77", "member": 2, "opening_balance": "500", "overdraft_limit": "0"}]},
    )
    lost = take_cutoff()
    page = until(
        lambda: (it := lab.final(2, "GET", "/v1/members/2/feed")[1])["complete_through"] == "1" and it
    ) or not_reached("the feed is not complete")
    lab.do("restore", "--from", lab.root / "backups")
    new = CONTROL or take_cutoff()
    status, answer = lab.final(2, "GET", "/v1/members/2/feed?after=" + page["next"])
    answer.get("reason") == "cursor_lost" and right("the cursor is refused")
    status == 200 or not_reached(f"{status} {answer}")
    bug(
        f"the cursor is accepted, with complete_through {answer['complete_through']}. The member's position was {lost} in the lost cut-off 1, and is {new} in this one"
    )
