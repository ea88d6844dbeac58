"""Under the two-person rule, one operator makes a member's net unbookable for good, with a change that
needs no approval.

The booking's ID is in the report, and in the proposal. That operator uses it to unblock an account that
is not blocked. Two other operators then propose, approve and book, twice. The receiver's net stays in
the ledger.
With --control the unblock has a random ID.
"""

import json

from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer
from helpers.operators import ACCOUNTS, issue, must, named, new_id

with Lab(ACCOUNTS, "--partitions", 2) as lab:
    [issue(lab, name, "treasury") for name in ("first", "second", "third")]
    lab.final(7, "POST", "/v1/transfers", transfer(70, 80, 500))[1].get(
        "outcome"
    ) == "settled" or not_reached("the payment did not settle")
    (
        must(lab.run("approvals", "on", "--id", new_id()), "approvals on"),
        must(lab.run("cutoff", "take", "--id", new_id()), "the cut-off"),
    )
    (lab.root / "banks.csv").write_text("member,agent,iban,account\n7,ALFADEFFXXX,,70\n8,BETAFRPPXXX,,80\n")
    settlement = lambda verb, who, *more: lab.run(
        "settlement", verb, 1, "--directory", lab.root / "banks.csv", "--as", who, *more
    )
    report = json.loads(must(settlement("report", "third", "--json"), "the report").stdout)
    line = next(it for rows in report.values() if isinstance(rows, list) for it in rows if it["member"] == 8)
    change = {"id": new_id() if CONTROL else line["id"], "action": "unblock", "account": "90"}
    print("the unblock:", lab.final("third", "POST", "/v1/changes", change, headers=named(lab)))
    lab.run("certs", "revoke", "--operator", "third")

    for _attempt in range(2):
        settlement("book", "first", "--propose")
        for it in lab.final("second", "GET", "/v1/proposals")[1]["proposals"]:
            lab.final("second", "POST", f"/v1/proposals/{it['proposal']}/approve", {}, headers=named(lab))
        booked = settlement("book", "first")
        print(f"book: exit {booked.returncode}\n{booked.stdout}{booked.stderr}")
    balances = [lab.final("operator", "GET", f"/v1/accounts/{it}")[1].get("balance") for it in (70, 80)]
    balances[0] == "1000" or not_reached(f"the payer's net was not booked: {balances}")
    right("both nets are booked") if balances[1] == "1000" else bug(
        f"the receiver's net cannot be booked: it keeps {balances[1]}, and the payer's has been funded"
    )
