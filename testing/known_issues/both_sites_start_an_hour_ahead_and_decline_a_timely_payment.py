"""Both sites start on one wrong time, and the ledger takes it, although the witness's clock is right and
says so.

Every process restarts, the six data nodes with clocks an hour ahead. A payment whose deadline is ten
minutes away is then declined for good. Right: it settles with a true time, or gets `retry`. The control
starts every clock right. It needs libfaketime.

Needs: libfaketime
"""

import time

from helpers.faults import ACCOUNTS, SITES, pay, stamp, start_with_clock
from helpers.lab import CONTROL, Lab, bug, right, transfer

with Lab(ACCOUNTS, "--partitions", 1) as lab:
    lab.do("kill", "all"), start_with_clock(lab, "witness")
    for name in SITES:
        start_with_clock(lab, name, 0 if CONTROL else 3600)
    answer = pay(lab, transfer(1, 2, 1, deadline=stamp(time.time() + 600)), seconds=20)
    print(stamp(time.time()), answer)
    bug(f"{answer['outcome']} {answer['reason']}, with the time {answer['time']}") if answer.get(
        "time", ""
    ) > stamp(time.time() + 1) else right("no answer had a wrong time")
