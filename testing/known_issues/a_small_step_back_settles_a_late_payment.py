"""After every clock steps back by 1.8 s, a payment settles although its deadline had passed before it was
sent.

The nodes follow the step at 1 ms a second. Payments that are 100 ms late are sent for up to four
minutes. Right: none settles. The control leaves the clocks alone. It needs libfaketime.

Needs: libfaketime
"""

import time

from helpers.faults import ACCOUNTS, SITES, await_normal, must_pay, pay, set_clock, stamp, start_with_clock
from helpers.lab import CONTROL, Lab, bug, right, transfer

with Lab(ACCOUNTS, "--partitions", 1) as lab:
    lab.do("kill", "all")
    [start_with_clock(lab, name) for name in [*SITES, "witness"]]
    await_normal(lab), must_pay(lab, transfer(4, 5, 1, deadline=stamp(time.time() + 60)))
    CONTROL or [set_clock(lab, name, -1.8) for name in [*SITES, "witness"]]
    began = time.monotonic()
    while time.monotonic() < began + (30 if CONTROL else 240):
        time.sleep(2)
        if (
            pay(lab, transfer(4, 5, 1, deadline=stamp(time.time() - 0.1)), seconds=1).get("outcome")
            == "settled"
        ):
            bug(
                f"{time.monotonic() - began:.0f} s after the step, a payment settled 100 ms after its deadline"
            )
    right("no late payment settled")
