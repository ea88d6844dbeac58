"""A standby that has missed the last ca.pem passes every check, and the promoted ledger then trusts the
retired root.

The root is replaced, and the standby gets the ca.pem of step 2 and new certificates. It misses only the
copy of step 6. Member 2's certificate of the old root is shut out of the ledger, and reads the promoted
one. A fix may instead make `standby status` fail, or refuse the promotion. With --control the standby
gets the last ca.pem.
"""

import shutil
import time

from helpers.lab import CONTROL, MERIDIAN, Lab, bug, not_reached, right, until
from helpers.mixed_load import far
from helpers.releases import ALL, run

with Lab([(100, 1, 5000, 0), (200, 2, 5000, 0)], "--standby") as lab:

    def must(*words):
        if (done := run(lab, MERIDIAN, *words)).returncode:
            not_reached(f"{words}: {done.stdout}{done.stderr}")

    standby, nodes = far(lab), [word for name in ALL for word in ("--node", name)]
    file = ["--cluster", standby.dir / "lab.json"]
    must("certs", "authority", "add")
    shutil.copy(lab.dir / "ca.pem", standby.dir)
    must("certs", "authority", "switch")
    shutil.copytree(lab.dir / "authority", standby.dir / "authority", dirs_exist_ok=True)
    must("certs", "rotate", "--operator", "operator", "--member", 1, *nodes)
    for name in ("operator/operator.pem", "operator/operator.key", "members/1.pem", "members/1.key"):
        shutil.copy(lab.dir / name, standby.dir / name)
    must("certs", "rotate", "--operator", "standby", *nodes, *file)
    must("certs", "authority", "retire", "--force")
    if CONTROL:
        shutil.copy(lab.dir / "ca.pem", standby.dir)
    time.sleep(8)
    if lab.final(1, "GET", "/v1/accounts/100")[0] != 200 or lab.call(2, "GET", "/v1/accounts/200")[0] == 200:
        not_reached("the old root is not retired")
    if not until(lambda: not run(lab, MERIDIAN, "standby", "status", *file).returncode, 20, 1):
        (not_reached if CONTROL else right)(
            "`standby status` fails: " + run(lab, MERIDIAN, "standby", "status", *file).stdout
        )
    if (done := run(lab, MERIDIAN, "standby", "promote", *file, "--planned", "--yes")).returncode:
        (not_reached if CONTROL else right)(f"the promotion was refused: {done.stderr}")
    if standby.final(1, "GET", "/v1/accounts/100")[0] != 200:
        not_reached("the promoted ledger does not serve")
    status, account = standby.final(2, "GET", "/v1/accounts/200", seconds=5)
    if status == 200:
        bug(f"a certificate of the retired root works again: {account}")
    right("the retired root stays retired")
