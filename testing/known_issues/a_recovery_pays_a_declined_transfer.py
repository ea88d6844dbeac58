"""A recovery with `--keep-unanswered` settles a transfer whose sender was told `declined`.

Site A logs a payment just as it is cut off from everything. Site B takes over, spends the funds, and
declines that payment. Site B and the witness are then destroyed, and site A is recovered. Right: the
declined payment is not settled in the new ledger. The control never sends it to site A.
"""

import http.client
import json

from helpers.faults import ACCOUNTS, look_up, must_pay, pay
from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer

with Lab(ACCOUNTS, "--partitions", 1) as lab:
    must_pay(lab, transfer(4, 5, 1))
    payment, link = (
        transfer(1, 2, 1000),
        http.client.HTTPSConnection(lab.node("a1")["api"], context=lab.tls(1), timeout=3),
    )
    link.connect()
    lab.do("cut", "a:witness"), lab.do("cut", "a:b")
    CONTROL or link.request(
        "POST", "/v1/transfers", json.dumps(payment), {"content-type": "application/json"}
    )
    must_pay(lab, transfer(1, 3, 1000), "b1")
    pay(lab, payment, "b1").get("outcome") == "declined" or not_reached("site B did not decline the payment")
    lab.do("wipe", "b"), lab.do("wipe", "witness"), lab.do("heal")
    done = lab.run(
        "recover",
        "--yes",
        "--accept-loss",
        "--keep-unanswered",
        "--lost",
        "b",
        "--stopped",
        "b",
        "--timeout",
        60,
    )
    print(done.stdout, done.stderr)
    done.returncode == 1 and right("the recovery was refused")
    status, found = look_up(lab, payment, "a1")
    status or lab.final(1, "GET", "/v1/accounts/4", seconds=5)[0] or not_reached(
        "the recovered ledger does not serve"
    )
    bug("a payment that was answered `declined` has settled") if found.get("outcome") == "settled" else right(
        f"the declined payment has not settled: {status} {found.get('reason')}"
    )
