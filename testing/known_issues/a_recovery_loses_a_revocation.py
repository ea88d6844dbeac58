"""A revocation that succeeded is gone after a recovery.

Site B is down. A second admin host revokes member 7, and site A and the witness save that. Both are
destroyed, and the first host recovers site B. The operators confirm the blocks, and the revoked key
pays. Right: the revocation fails, or the key cannot pay. With --control site B runs during the
revocation.
"""

import time

from helpers.lab import CONTROL, Lab, bug, not_reached, right, until
from helpers.operators import ACCOUNTS, must, other_host, settles

with Lab(ACCOUNTS, "--partitions", 2) as lab:
    host = other_host(lab)
    settles(lab) or not_reached("the ledger does not serve")
    if not CONTROL:
        lab.do("kill", "b")
        until(lambda: lab.status().get("grant") == "a", 30) or not_reached("site A does not serve alone")
    revoked = until(lambda: (it := host.run("certs", "revoke", "--member", 7)).returncode == 0 and it, 30, 1)
    revoked or (not_reached if CONTROL else right)("the revocation did not succeed")
    print(revoked.stdout)
    lab.do("wipe", "a"), lab.do("wipe", "witness"), lab.do("start", "witness"), lab.do("start", "b")
    time.sleep(3)
    print(
        must(
            lab.run("recover", "--yes", "--accept-loss", "--lost", "a", "--stopped", "a", "--timeout", 90),
            "the recovery",
        ).stdout
    )
    until(
        lambda: lab.run("members", "confirm-blocks", "--all", "--ledger", lab.file["id"]).returncode == 0,
        30,
        1,
    ) or not_reached("the blocks were not confirmed")
    if settles(lab, "b1"):
        bug("a key whose revocation had succeeded pays in the recovered ledger")
    right("the revoked key cannot pay")
