"""The seal, which every member is sent, lets one member work out another's account balance.

A member's hash is a plain SHA-256 of its postings. If all of member 8's postings of a period are with
member 7, then member 7 knows each of their fields from its own feed, except for the account's balance.
It tries balances until the hash is that of the seal. This script uses only member 7's feed and the
seal, and tries up to 30 million minor units.

In the control member 8 also has a posting with member 9, whose ID member 7 does not know.
"""

import json
import random
import uuid
from hashlib import sha256

from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer, until

SECRET, MOST = random.randrange(5_000_000, 20_000_000), 30_000_000
with Lab([(12, 7, 10_000, 0), (34, 8, SECRET, 0), (56, 9, 10_000, 0)]) as lab:
    for member, debit in [(7, 12)] + [(9, 56)] * CONTROL:
        if (
            lab.final(member, "POST", "/v1/transfers", transfer(debit, 34, 500))[1].get("outcome")
            != "settled"
        ):
            not_reached("a payment did not settle")
    for words in (["cutoff", "take", "--id", uuid.uuid4()], ["seal", "make", 1, "--dir", lab.root / "seals"]):
        if (done := lab.run(*words)).returncode:
            not_reached(f"{words}: {done.stdout} {done.stderr}")
    if lab.final(7, "GET", "/v1/accounts/34")[0] != 403:
        not_reached("member 7 may read the account anyway")
    seal = json.loads((lab.root / "seals" / "1.json").read_text())
    [own] = until(lambda: lab.final(7, "GET", "/v1/members/7/feed")[1].get("postings")) or not_reached(
        "the feed is empty"
    )

compact = lambda item: json.dumps(item, separators=(",", ":")).encode()
posting = [
    own["transfer"],
    0,
    0,
    own["amount"].lstrip("-"),
    "?",
    own["account"],
    own["time"],
    None,
    None,
    None,
]
before, after = (bytes(32) + compact(posting)).split(b"?")
start, end = (bytes(32) + compact([own["counterparty"], "?"])).split(b"?")
sealed = seal.get("members", {}).get("8")
for balance in range(MOST if isinstance(sealed, str) else 0):
    if (
        sha256(start + sha256(before + b"%d" % balance + after).hexdigest().encode() + end).hexdigest()
        == sealed
    ):
        bug(
            f"from its own feed and the seal, member 7 found that member 8's account holds {balance}. It holds {SECRET + 500}"
        )
right(f"no balance below {MOST} fits the seal")
