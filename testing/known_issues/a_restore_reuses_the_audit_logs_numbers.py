"""After a restore, a reader that goes on from its place in the audit log silently misses the new ledger's
fundings.

A reader has the audit log to its end. A restore loses the last 60 entries, and the new ledger numbers
its own from there. The reader accepts the new ledger, and sends its stored `next`. Right: that is
refused, as "every other kind of cursor" is, or it gets every new funding.
With --control the backup is taken last, so that the restore loses nothing.
"""

import json
import uuid

from helpers.lab import CONTROL, Lab, bug, not_reached, right

with Lab([(1, 7, 0, 0)]) as lab:

    def fund(amount):
        id = str(uuid.uuid4())
        answer = lab.final(
            "operator",
            "POST",
            "/v1/changes",
            {"id": id, "action": "fund", "account": "1", "amount": str(amount)},
        )
        return id if answer[0] == 200 else not_reached(f"{answer}")

    def read(after):
        return lab.final(
            "operator",
            "GET",
            "/v1/audit" + (f"?after={after}" if after else ""),
            headers={"Meridian-Ledger": lab.file["id"]},
        )

    backup = lambda: lab.run("backup", "take", "--to", lab.root / "backups", check=True)
    CONTROL or backup()
    [fund(1) for _ in range(60)]
    page = read(None)[1]
    place = page["next"]
    CONTROL and backup()
    lab.do("restore", "--from", lab.root / "backups")
    for who in (["--operators"], ["--member", 7]):
        lab.run("members", "confirm-blocks", *who, "--ledger", lab.file["id"])
    new = [fund(1_000_000) for _ in range(8)]
    code, page = read(place)
    code == 200 or right(f"the place is refused: {code} {page}")
    missed = [id for id in new if id not in json.dumps(page)]
    text = f"after={place} got 200, and missed {len(missed)} of the new ledger's {len(new)} fundings"
    bug(text) if missed else right(text)
