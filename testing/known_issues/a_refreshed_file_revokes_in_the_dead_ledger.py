"""After a promotion, `machines refresh` leaves a second admin host with a file whose revocations go to the
old ledger.

The far region has two admin hosts. One promotes the standby. On the other every command says to run
`meridian machines refresh`, which succeeds, and the other commands then work. But the file is still a
standby's, so `certs revoke` calls the lost region, and fails.
With --planned the old nodes still run: it then exits with 0. Either way the stolen key goes on paying.

With --control the second host copies the first one's file instead.
"""

import copy
import shutil
import sys
import time

from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer, until

with Lab([(1, 7, 100, 0), (2, 8, 0, 0)], "--standby") as old:
    new, second = copy.copy(old), old.root / "second-host/lab.json"
    new.dir, new._tls = old.dir / "standby", {}
    new.env = {**old.env, "MERIDIAN_CLUSTER": str(new.dir / "lab.json")}
    shutil.copytree(
        new.dir, second.parent, ignore=shutil.ignore_patterns("data", "logs", "state.json", "authority")
    )
    how = ["--planned"]
    if "--planned" not in sys.argv:
        old.do("kill", "all")
        how = ["--stopped", "a,b"]
    promoted = new.run("standby", "promote", *how, "--yes")
    if promoted.returncode or not until(lambda: new.status().get("mode") in ("normal", "degraded")):
        not_reached(f"the promotion failed: {promoted.stderr}")

    if CONTROL:
        shutil.copy(new.dir / "lab.json", second)
    elif new.run("machines", "refresh", "--cluster", second).returncode:
        right("the refresh of a standby's file is refused")
    if new.run(
        "members",
        "confirm-blocks",
        "--all",
        "--ledger",
        new.file["id"],
        "--cluster",
        second,
        "--timeout",
        "60",
    ).returncode:
        not_reached("the second host cannot work with the new ledger")

    revoked = new.run("certs", "revoke", "--member", "7", "--cluster", second)
    print(f"certs revoke: exit {revoked.returncode}\n{(revoked.stdout + revoked.stderr)[:300]}")
    time.sleep(5)
    status, answer = new.final(7, "POST", "/v1/transfers", transfer(1, 2, 100), seconds=10)
    print("a payment with that key:", status, answer)
    if answer.get("outcome") == "settled":
        bug("with the refreshed file, the revocation does not reach the ledger that serves")
    right("the key is revoked")
