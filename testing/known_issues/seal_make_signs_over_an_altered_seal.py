"""`seal make` puts its signature over the seal before, without checking that one's signature.

Seal 1 is made and sent out. One digit of member 8's hash then changes in the house's own copy. `seal
make 2` succeeds, and names the altered file as the seal before. Nothing in the ledger has changed, but
a member that kept the true seal 1 now gets exit status 1, which means tampering. A member that is
handed the altered seal 1 is told that both seals hold.

In the control the copy stays as it was.
"""

import json
import shutil
import uuid

from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer

with Lab([(12, 7, 10_000, 0), (34, 8, 0, 0)]) as lab:
    seals, kept = lab.root / "seals", lab.root / "kept-1.json"

    def end_day(number):
        paid = lab.final(7, "POST", "/v1/transfers", transfer(12, 34, 500))[1].get("outcome")
        if paid != "settled" or lab.run("cutoff", "take", "--id", uuid.uuid4()).returncode:
            not_reached(f"day {number} did not end")
        return lab.run("seal", "make", number, "--dir", seals)

    def check(previous):
        done = lab.run(
            "seal",
            "check",
            seals / "2.json",
            "--signer",
            lab.dir / lab.file["operator"]["cert"],
            "--member",
            7,
            "--previous",
            previous,
        )
        return done.returncode, (done.stdout + done.stderr).splitlines()[0]

    if end_day(1).returncode:
        not_reached("seal 1 was not made")
    shutil.copy(seals / "1.json", kept)
    if not CONTROL:
        text = kept.read_text()
        hash = json.loads(text)["members"]["8"]
        (seals / "1.json").write_text(text.replace(hash, "01"[hash[0] == "0"] + hash[1:]))
    made = end_day(2)
    if made.returncode:
        (not_reached if CONTROL else right)(f"`seal make 2` refused: {made.stdout} {made.stderr}")
    true, copy = check(kept), check(seals / "1.json")

what = f"`seal make 2` exited with 0. With the seal 1 that was sent out, the check gives {true}. With the house's copy it gives {copy}"
bug(what) if true[0] else right(what)
