"""After `standby init` for a replacement, a recovery refuses the standby that still follows the ledger.

`standby init` only writes files. The new machines are not installed yet, so the ledger goes on with the old
standby, which gets every payment. Site a serves alone, and is then destroyed with the witness. The recovery
calls the old standby "earlier", and advises the new one or --without-standby. Both lose what the old one has.

With --control no replacement has been prepared.
"""

import json
import time

from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer, until
from helpers.regions import must, say, show

HOSTS = [f"127.231.251.{number}" for number in range(1, 8)]
LAYOUT = ["--site-a", ",".join(HOSTS[:3]), "--site-b", ",".join(HOSTS[3:6]), "--witness", HOSTS[6]]

with Lab([(1, 7, 100, 0), (2, 8, 0, 0)], "--standby") as lab:
    standby = lab.dir / "standby" / "lab.json"
    if not CONTROL:
        must(lab, "standby", "init", "--of", lab.dir / "lab.json", "--dir", lab.root / "next", *LAYOUT)
    lab.do("kill", "b")
    until(lambda: lab.status().get("grant") == "a") or not_reached("site a does not serve alone")
    payment = transfer(1, 2, 100)
    if lab.final(7, "POST", "/v1/transfers", payment)[1].get("outcome") != "settled":
        not_reached("the payment did not settle")
    time.sleep(6)
    limit = json.loads(lab.run("limits", "set", 7, "--reads", 500, "--json").stdout)
    if show(lab, "standby", "status", "--cluster", standby) or limit.get("saved_at_standby") is not True:
        not_reached("the standby does not follow")
    say("the payment settled 6 s ago, and the ledger has since answered saved_at_standby: true")

    lab.do("wipe", "a")
    lab.do("wipe", "witness")
    recover = [
        "recover",
        "--lost",
        "a",
        "--stopped",
        "a",
        "--yes",
        "--accept-loss",
        "any",
        "--keep-unanswered",
    ]
    if show(lab, *recover, "--standby", standby):
        show(lab, *recover, "--standby", lab.root / "next" / "cluster.json")
        if show(lab, *recover, "--without-standby"):
            not_reached("no recovery succeeded")
    status = lab.final(7, "GET", f"/v1/transfers/{payment['id']}", node="b1")[0]
    if status == 404:
        bug("the recovery refused the standby that followed, and lost a payment that it has")
    if status != 200:
        not_reached(f"the lookup got {status}")
    right("the recovery kept the payment")
