"""An operator adds a machine, removes it, and adds it again within one minute of the clock. The audit log
lacks the second add.

So the log's last word is that the machine was removed, while the cluster has it.
With --control the second add has another port.
"""

import socket
import time

from helpers.lab import CONTROL, Lab, bug, not_reached, right, until
from helpers.operators import ACCOUNTS, DATA_NODES, audit, issue, must, new_id

with (
    Lab(ACCOUNTS, "--partitions", 2) as lab,
    socket.socket() as api,
    socket.socket() as peer,
    socket.socket() as other,
):
    issue(lab, "first", "cluster")
    must(lab.run("approvals", "on", "--id", new_id()), "approvals on")
    api, peer, other = (
        it.bind(("127.0.0.1", 0)) or f"127.0.0.1:{it.getsockname()[1]}" for it in (api, peer, other)
    )
    add = {"action": "add", "name": "a4", "site": "a", "api": api, "peer": peer}
    machine = lambda: next(
        (it for it in lab.final("operator", "GET", "/v1/status")[1]["nodes"] if it["name"] == "a4"), None
    )

    def change(body):
        nodes = iter(DATA_NODES * 100)
        until(
            lambda: lab.call("first", "POST", "/v1/machines", body, node=next(nodes))[0] == 200, 15
        ) or not_reached(f"the change failed: {body}")

    until(lambda: time.time() % 60 < 35)
    began = time.time() // 60
    change(add)
    change({"action": "remove", "name": "a4", "since": until(machine, 10)["since"]})
    until(lambda: not machine(), 10) or not_reached("a4 was not removed")
    change(add | {"api": other} if CONTROL else add)
    (until(machine, 10) and time.time() // 60 == began) or not_reached(
        "a4 was not added again within the minute"
    )
    time.sleep(5)
    entries = [it["what"] for it in audit(lab) if "a4" in it.get("what", "")]
    print(*entries, sep="\n")
    right("the audit log has every change") if "add" in entries[-1] else bug(
        "the cluster has a4, and the audit log's last word is its removal"
    )
