"""Under NTPsec's ntpd up to 1.2.4, a clock counts as synchronized before any time server has answered.

That daemon's start_kern_loop() gives the kernel a maximum error of 16 microseconds, where it means 16
seconds. The script plays that state to the nodes through adjtimex, and touches no real clock. After a
power loss both sites boot an hour ahead (libfaketime). Right is that a hold of 30 minutes stays open,
and that a timely payment is not declined.
With --control the kernel reports its usual 16 s for a clock that is not synchronized. It needs `cc`.

Needs: libfaketime, cc
"""

import subprocess
import time
from datetime import UTC, datetime, timedelta

from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer
from helpers.relays import Clock, forget_clock_of

KERNEL = """
#include <stdlib.h>
#include <string.h>
#include <sys/timex.h>
__attribute__((constructor)) static void ask_the_kernel(void) { unsetenv("MERIDIAN_CLOCK_SYNCHRONIZED"); }
int adjtimex(struct timex *state) { memset(state, 0, sizeof *state); %s }
int ntp_adjtime(struct timex *state) { return adjtimex(state); }
""" % (
    "state->status = STA_UNSYNC; state->maxerror = state->esterror = 16000000; return TIME_ERROR;"
    if CONTROL
    else "state->status = STA_PLL; state->esterror = 16; state->maxerror = 16 + 5 * 500; return TIME_OK;"
)

with Lab([(12, 7, 100, 0), (34, 8, 100, 0)]) as lab:
    (lab.root / "kernel.c").write_text(KERNEL)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "kernel.so", "kernel.c"], cwd=lab.root, check=True)
    hold = transfer(12, 34, 10, hold_seconds=1800)
    lab.final(7, "POST", "/v1/transfers", hold)[1].get("outcome") == "held" or not_reached("no hold")
    lab.do("kill", "all")
    clock, plain, shim = Clock(lab, "+3600"), lab.env, lab.root / "kernel.so"
    # The shim is for the nodes alone. `lab start` passes LD_PRELOAD on, and then names the variable that the shim removes.
    lab.env = {**plain, "LD_PRELOAD": str(shim)}
    lab.do("start", "witness")
    lab.env = {**clock.env, "LD_PRELOAD": f"{shim} {clock.env['LD_PRELOAD']}", "NO_FAKE_STAT": "1"}
    lab.do("start", "a"), lab.do("start", "b")
    lab.env, pids = plain, [it.get("pid") for it in lab.file["nodes"]]
    try:
        lab.final(7, "POST", "/v1/transfers", transfer(12, 34, 1))[0] == 200 or not_reached(
            "the ledger did not resume"
        )
        deadline = f"{datetime.now(UTC) + timedelta(minutes=10):%Y-%m-%dT%H:%M:%SZ}"
        timely = lab.final(7, "POST", "/v1/transfers", transfer(12, 34, 1, deadline=deadline), seconds=15)[1]
        time.sleep(3)
        state = "held" if lab.final(7, "GET", "/v1/accounts/12")[1]["held"] == "10" else "expired"
    finally:
        lab.do("kill", "all")
        for pid in pids:
            forget_clock_of(pid)
    text = f"the hold of 30 minutes is {state}; a payment with ten minutes left got {timely.get('reason') or timely.get('outcome') or 'retry'}"
    right(text) if state == "held" and timely.get("outcome") != "declined" else bug(text)
