"""`standby init` gives a new standby a certificate that is already revoked, if the last standby's was ever
renewed.

The renewal follows docs/standby.md, with the standby's cluster file, and a replacement of the root
needs one too. `standby init` then succeeds, and the ledger's file names the new standby, but the nodes
refuse its machines.
With --control the renewal is left out.
"""

import json
import subprocess

from helpers.lab import CONTROL, MERIDIAN, Lab, bug, not_reached, right, until
from helpers.releases import NODES, restart, run

with Lab([(100, 1, 5000, 0)], "--standby") as lab:
    far, new = ["--cluster", lab.dir / "standby/lab.json"], lab.root / "far2"
    if not CONTROL:
        printed = run(lab, MERIDIAN, "certs", "rotate", "--operator", "standby", *far).stdout.splitlines()
        for name in NODES[:3]:
            restart(lab, name, MERIDIAN, dir=lab.dir / "standby")
        revoke = next(
            line.split()[1:] for line in printed if line.strip().startswith("meridian certs revoke")
        )
        if not until(lambda: not run(lab, MERIDIAN, *revoke, *far).returncode, 30, 1):
            not_reached("the renewal did not end")
    lab.do("kill", "standby")
    at = [f"{node['api']}/{node['peer']}" for node in json.loads(far[1].read_text())["nodes"]]
    done = run(
        lab,
        MERIDIAN,
        "standby",
        "init",
        "--of",
        lab.dir / "lab.json",
        "--dir",
        new,
        "--site-a",
        ",".join(at[:3]),
        "--site-b",
        ",".join(at[3:6]),
        "--witness",
        at[6],
    )
    if done.returncode:
        not_reached(done.stderr)
    with open(lab.root / "standby.log", "w") as log:
        machine = subprocess.Popen(
            [MERIDIAN, "standby", "--cluster", new / "cluster.json", "--name", "a1"], stdout=log, stderr=log
        )
    try:
        id = json.loads((new / "cluster.json").read_text())["id"]
        is_known = until(
            lambda: (lab.call("operator", "GET", "/v1/policy")[1].get("standby") or {}).get("id") == id,
            20,
            0.5,
        )
    finally:
        machine.kill(), machine.wait()
    if not is_known:
        bug(
            "the new standby cannot reach the ledger: "
            + (lab.root / "standby.log").read_text().splitlines()[-1][:300]
        )
    right("the new standby reports to the ledger")
