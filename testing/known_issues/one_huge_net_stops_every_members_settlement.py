"""One net beyond 2^63 - 1 keeps a whole cut-off from being reported or booked, for every member and for
good.

Member 7 has the largest overdraft limit on its settlement account, and pays out its balance and that
limit. Members 10 and 11 have only paid each other 500. `settlement report` then prints nothing, and
`book --only 10,11` books nothing.

In the control member 7 pays one unit less, so that its net is exactly 2^63 - 1.
"""

import uuid

from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer

MAX = 2**63 - 1
with Lab([(7, 7, 1, MAX), (8, 8, 0, 0), (9, 9, 0, 0), (10, 10, 500, 0), (11, 11, 0, 0)]) as lab:
    for debit, credit, amount in [(7, 8, MAX - 1), (7, 9, 1 if CONTROL else 2), (10, 11, 500)]:
        if (
            lab.final(debit, "POST", "/v1/transfers", transfer(debit, credit, amount))[1].get("outcome")
            != "settled"
        ):
            not_reached("a payment did not settle")
    if lab.run("cutoff", "take", "--id", uuid.uuid4()).returncode:
        not_reached("no cut-off was taken")
    banks = lab.root / "banks.csv"
    banks.write_text(
        "member,agent,iban,account\n"
        + "".join(f"{member},BANK{member},,{member}\n" for member in range(7, 12))
    )
    report = lab.run("settlement", "report", 1, "--directory", banks, "--csv")
    book = lab.run("settlement", "book", 1, "--directory", banks, "--only", "10,11")
    balances = [lab.final(member, "GET", f"/v1/accounts/{member}")[1].get("balance") for member in (10, 11)]

what = (
    f"`report` exited with {report.returncode} and {len(report.stdout.splitlines())} lines, `book --only 10,11` with {book.returncode}, "
    f"and those two have {balances}. {book.stderr.strip()}"
)
right(what) if balances == ["500", "0"] and len(report.stdout.splitlines()) == 6 else bug(what)
