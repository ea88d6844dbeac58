"""`meridian batch --dry-run` counts the rows that are paid, and names none of them, as text or as JSON.

Two rows of a file of five have been paid. integration.md says to run `--dry-run` first, "to see which
rows are already paid".
The bug: neither form has their IDs or their lines. Right: one of them does.
With --control the file is really sent, and its JSON names those two rows as replayed.
"""

import uuid

from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer

with Lab([(12, 7, 1000, 0), (34, 8, 0, 0)]) as lab:
    lab.env["XDG_STATE_HOME"] = str(lab.root / "state")
    ids, path = [str(uuid.uuid4()) for _ in range(5)], lab.root / "payroll.csv"
    path.write_text("id,debit,credit,amount\n" + "".join(f"{id},12,34,10\n" for id in ids))
    paid = {3: ids[1], 5: ids[3]}
    for id in paid.values():
        if lab.final(7, "POST", "/v1/transfers", transfer(12, 34, 10, id))[1].get("outcome") != "settled":
            not_reached("a payment did not settle")
    runs = [
        lab.run("batch", path, "--member", 7, *form, *([] if CONTROL else ["--dry-run"]))
        for form in (["--json"], [])
    ]

output = "".join(run.stdout for run in runs)
print(runs[0].stdout[:60], runs[1].stdout, sep="\n")
if any(run.returncode for run in runs):
    not_reached("the command failed")
if not all(id in output or f"line {line}" in output for line, id in paid.items()):
    bug("no paid row is named")
right("the paid rows are named")
