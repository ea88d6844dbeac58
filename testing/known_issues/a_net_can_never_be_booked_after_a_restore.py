"""After a restore, a member can keep its net from ever being booked.

Cut-off 1 is in the backup, and its booking is not. The booking's ID is derived from the cut-off, so it
is the same after the restore, and the member has read it in its feed, as the `transfer` of the
withdrawal. The member sends a transfer of 1 with that ID to an account that does not exist, which is
how the manual has members use IDs up. From then on every `settlement book` ends in `conflict` for that
member, while `settlement report` says that nothing has been decided. The member has been paid by the
central bank, and keeps the same money in the ledger.

In the control the member uses up another ID.
"""

import json
import uuid

from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer, until

with Lab([(12, 7, 10_000, 0), (34, 8, 0, 0)]) as lab:

    def must(*words):
        done = lab.run(*words)
        return done if not done.returncode else not_reached(f"{words}: {done.stdout} {done.stderr}")

    def settlement(verb):
        done = lab.run("settlement", verb, 1, "--directory", banks, "--json")
        return done.returncode, {
            row["member"]: row["booked"] for row in json.loads(done.stdout).get("members", [])
        }

    banks = lab.root / "banks.csv"
    banks.write_text("member,agent,iban,account\n7,ALFADEFFXXX,,12\n8,BETAFRPPXXX,,34\n")
    if lab.final(7, "POST", "/v1/transfers", transfer(12, 34, 5000))[1].get("outcome") != "settled":
        not_reached("the payment did not settle")
    must("cutoff", "take", "--id", uuid.uuid4())
    must("backup", "take", "--to", lab.root / "backups")
    must("settlement", "book", 1, "--directory", banks)
    withdrawals = lambda: [
        it["transfer"] for it in lab.final(8, "GET", "/v1/members/8/feed")[1]["postings"] if it.get("funding")
    ]
    seen = until(withdrawals) or not_reached("the member's feed has no withdrawal")

    lab.do("restore", "--from", lab.root / "backups")
    lab._tls.clear()
    must("members", "confirm-blocks", "--all", "--ledger", lab.file["id"])
    used = lab.final(8, "POST", "/v1/transfers", transfer(34, 999, 1, id=None if CONTROL else seen[0]))[1]
    runs = [settlement("book") for _ in range(3)]
    report = settlement("report")
    balance = lab.final(8, "GET", "/v1/accounts/34")[1].get("balance")

what = f"the member's transfer was {used.get('outcome')}; three runs of `book` gave {runs}; `report` gave {report}; the receiver's balance is {balance}"
if balance is None:
    not_reached(what)
right(what) if balance == "0" and report == (0, {7: "yes", 8: "yes"}) else bug(what)
