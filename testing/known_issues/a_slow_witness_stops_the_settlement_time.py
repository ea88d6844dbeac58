"""After a restart of every node, one slow clock at the witness stops the settlement time.

Six clocks are right, and the witness's is an hour slow. Plain transfers then settle with the time of the
last entry before the stop. Right: they get a true time, or `retry`. The control starts every clock right.

Needs: libfaketime
"""

import time
from datetime import datetime

from helpers.faults import ACCOUNTS, pay, start_with_clock
from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer

with Lab(ACCOUNTS, "--partitions", 1) as lab:
    if pay(lab, transfer(4, 5, 1)).get("outcome") != "settled":
        not_reached("a transfer did not settle before the stop")
    lab.do("kill", "all")
    time.sleep(3)
    start_with_clock(lab, "witness", 0 if CONTROL else -3600)
    lab.do("start", "all")
    for _ in range(3):
        time.sleep(2)
        sent = time.time()
        answer = pay(lab, transfer(4, 5, 1), seconds=10)
        if "time" in answer and (early := sent - datetime.fromisoformat(answer["time"]).timestamp()) > 1:
            bug(f"a transfer settled with a time {early:.1f} s before it was sent")
    right("no answer had a wrong time")
