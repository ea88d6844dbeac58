"""`meridian batch` reads the amount 2,500 of a plain row as a hold of 2 for 500 seconds, and exits with 0.

Each file has `hold_seconds` as its last column, and a sound hold. Its other row leaves `hold_seconds`
empty, and has one unquoted comma: in the amount, in the account, or in the reference. So that row has
one cell more than the header.
The bug: a file is sent. Right: all are refused, and nothing is sent.
With --control each file has an ignored column `note` in front, and the same rows are refused.
"""

import uuid

from helpers.lab import CONTROL, Lab, bug, not_reached, right

PLAIN = ("id,debit,credit,amount,hold_seconds", "12,34,7000,3600", [])
REFERENCES = ("id,debit,credit,reference,amount,hold_seconds", "12,34,INV 6,7000,3600", ["--references"])
CASES: list[tuple[str, str, str, tuple[str, str, list[str]]]] = [
    ("2,500 to account 34", "12,34,2,500,", "12,34,2500,", PLAIN),
    ("5000 to account 1,234", "12,1,234,5000,", "12,1234,5000,", PLAIN),
    ("5000 for the invoices 7,8", "12,34,INV 7,8,5000,", '12,34,"INV 7,8",5000,', REFERENCES),
]

with Lab([(12, 7, 10**6, 0), (34, 8, 0, 0), (1234, 8, 0, 0), (1, 9, 0, 0)]) as lab:
    lab.env["XDG_STATE_HOME"] = str(lab.root / "state")
    path, note = lab.root / "payments.csv", "note," if CONTROL else ""
    wrong: list[str] = []
    for meant, typed, sound, (header, hold, options) in CASES:
        for cells in (sound, typed):
            id = uuid.uuid4()
            path.write_text(f"{note}{header}\n{note}{uuid.uuid4()},{hold}\n{note}{id},{cells}\n")
            done = lab.run("batch", path, "--member", 7, *options)
            if cells == sound and done.returncode:
                not_reached(f"a sound file was refused: {done.stderr}")
        status, found = lab.final(7, "GET", f"/v1/transfers/{id}")
        print(f"{typed!r}: exit {done.returncode} {done.stderr.strip()[-90:]}")
        if status == 200:
            wrong.append(
                f"{meant} became a hold of {found['amount']} for account {found['credit']}, for {found['hold_seconds']} s"
            )
        elif status != 404:
            not_reached(f"the lookup got {status}")

if wrong:
    bug("; ".join(wrong))
right("all three files were refused")
