"""A file whose lines end in NEL, as iconv makes of a mainframe's EBCDIC text, is all read as its header.
Nothing is paid, with status 0.

The bug: status 0, and the rows are unpaid. Right: the file is refused, or is paid.
With --control the lines end in LF.
"""

import uuid

from helpers.lab import CONTROL, Lab, bug, right

with Lab([(12, 7, 10**6, 0), (34, 8, 0, 0)]) as lab:
    lab.env["XDG_STATE_HOME"] = str(lab.root / "state")
    lines = ["id,debit,credit,amount,name", *(f"{uuid.uuid4()},12,34,500,Smith" for _ in range(100))]
    end = "\n" if CONTROL else b"\x15".decode("cp037")  # EBCDIC's new line
    (path := lab.root / "payroll.csv").write_bytes("".join(line + end for line in lines).encode())
    done = lab.run("batch", path, "--member", 7)
    paid = int(lab.final(8, "GET", "/v1/accounts/34")[1]["balance"])

print(done.stdout)
if done.returncode == 0 and paid != 50_000:
    bug(f"status 0, and {paid} of 50000 is paid")
right(f"status {done.returncode}, and {paid} is paid")
