"""An operator's refused acts leave no entry in the audit log, unless they are changes of `POST
/v1/changes` that were stored.

It sends an opening with money for a suspended member, an opening of another member's number, a funding
under a transfer's ID, an opening in a member's name beyond its quota, and an unblock in a member's name
with a stale revision. Right: each adds an entry. The control sends a refused withdrawal instead.
"""

import time
import uuid

from helpers.faults import ACCOUNTS, must_pay
from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer

with Lab(ACCOUNTS, "--partitions", 2) as lab:

    def ask(path, body):
        return lab.final("operator", "POST", path, body, headers={"Meridian-Ledger": lab.file["id"]})

    def entries():
        return len(lab.final("operator", "GET", "/v1/audit")[1]["entries"])

    def opening(account, member):
        return "/v1/accounts", {
            "id": str(uuid.uuid4()),
            "accounts": [
                {"account": str(account), "member": member, "opening_balance": "5000", "overdraft_limit": "0"}
            ],
        }

    paid = must_pay(lab, transfer(4, 5, 1))
    ask("/v1/changes", {"id": str(uuid.uuid4()), "action": "suspend", "member": 3})
    acts = (
        {
            "a withdrawal of too much": (
                "/v1/changes",
                {"id": str(uuid.uuid4()), "action": "withdraw", "account": "2", "amount": "1"},
            )
        }
        if CONTROL
        else {
            "an opening for a suspended member": opening(77, 3),
            "an opening of a number that is taken": opening(1, 2),
            "a funding under a transfer's ID": (
                "/v1/changes",
                {"id": paid["id"], "action": "fund", "account": "2", "amount": "5000"},
            ),
            "an opening in a member's name": ("/v1/members/1/accounts", {"account": "88"}),
            "an unblock in a member's name": ("/v1/members/1/accounts/5/unblock", {"block_revision": 7}),
        }
    )
    missing = []
    for name, act in acts.items():
        before, (status, answer) = entries(), ask(*act)
        status in (200, 409) or not_reached(f"{name}: {status} {answer}")
        time.sleep(0.5)
        print(
            name, status, answer.get("results") or answer.get("reason"), "adds", (added := entries() - before)
        )
        added or missing.append(name)
    bug("not in the audit log: " + "; ".join(missing)) if missing else right(
        "every refusal is in the audit log"
    )
