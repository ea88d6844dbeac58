"""A bank that pays its net late is credited twice, if the operator follows the manual's recipe for a default.

Member 7 owes 500 for a cut-off, and has not paid, so the others are booked without it. It then deposits
the 500, which the operator books with the command that docs/risk.md gives. The daily check wants every
member booked, so `settlement book` runs again. Right: the member has been credited 500, and not 1,000.
With --control the deposit is booked with `settlement book --only`.
"""

import uuid

from helpers.lab import CHECKOUT, CONTROL, Lab, bug, not_reached, right, transfer

recipe = (CHECKOUT / "docs/risk.md").read_text().split("## When a bank defaults")[1].split("```")[1]

with Lab([(12, 7, 1000, 0), (34, 8, 0, 0)]) as lab:

    def must(*words: object) -> None:
        done = lab.run(*words)
        if done.returncode:
            not_reached(f"{words} failed: {done.stdout}{done.stderr}")

    if lab.final(7, "POST", "/v1/transfers", transfer(12, 34, 500))[1].get("outcome") != "settled":
        not_reached("the payment did not settle")
    must("cutoff", "take", "--id", uuid.uuid4())
    banks = lab.root / "banks.csv"
    banks.write_text("member,agent,iban,account\n7,ALFADEFFXXX,,12\n8,BETAFRPPXXX,,34\n")
    book = ("settlement", "book", 1, "--directory", banks)
    must(*book, "--except", 7)

    must("members", "stop-debits", 7, "--id", uuid.uuid4())
    if CONTROL or "settlement book" in recipe:
        must(*book, "--only", 7)
    else:
        must("accounts", "fund", 12, "--amount", 500, "--id", uuid.uuid4())
    must("members", "resume-debits", 7, "--id", uuid.uuid4())

    lab.run(*book)
    credited = int(lab.final(7, "GET", "/v1/accounts/12")[1]["balance"]) - 500
    (right if credited == 500 else bug)(f"the bank deposited 500, and was credited {credited}")
