"""Beside a witness whose disk is nearly full, each short cut of the link stops payments for up to 32 s.

The other site is back and has caught up at once. But new transfers get `disk_full` until it votes again, and
that wait doubles with each cut. With --control the witness has room.
"""

import time

from helpers.faults import ACCOUNTS, await_normal, pay
from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer

with Lab(ACCOUNTS, "--partitions", 2) as lab:
    if not CONTROL:
        lab.do("fill-disk", "witness", "--leave-mb", 1000)
    time.sleep(2)
    waits = []
    for _ in range(5):
        await_normal(lab)
        lab.do("cut", "a:b")
        time.sleep(1)
        lab.do("heal")
        began = time.monotonic()
        if pay(lab, transfer(4, 5, 1), seconds=90).get("outcome") != "settled":
            not_reached("a transfer did not settle")
        waits.append(round(time.monotonic() - began, 1))
    (bug if max(waits) > 10 else right)(f"after the link's return, a payment waited {waits} s")
