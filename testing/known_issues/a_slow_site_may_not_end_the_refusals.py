"""Beside a witness whose disk is nearly full, a slow link and a short freeze stop all payments.

The link has 70 ms of delay, and payments settle slowly. Site b then freezes for a second. It catches up at
once, but may not vote while the link is slow, so every new transfer gets `disk_full`.
With --control site b does not freeze.
"""

import time

from helpers.faults import ACCOUNTS
from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer


def pay_for(seconds: float) -> list[str]:
    """The outcome of each payment, or the reason for which it was refused."""
    answers, end = [], time.monotonic() + seconds
    while time.monotonic() < end:
        answer = lab.call(1, "POST", "/v1/transfers", transfer(4, 5, 1))[1]
        answers.append(answer.get("reason") or answer.get("outcome"))
        time.sleep(0.02)
    return answers


with Lab(ACCOUNTS, "--partitions", 2) as lab:
    lab.do("fill-disk", "witness", "--leave-mb", 1000)
    time.sleep(2)
    lab.do("degrade", "a:b", "--delay-ms", 70)
    if "settled" not in pay_for(4):
        not_reached("no payment settled across the slow link")
    if not CONTROL:
        lab.do("pause", "b")
        pay_for(1)
        lab.do("resume", "b")
    pay_for(2)
    answers = pay_for(20)
    if "settled" not in answers:
        bug(f"none of {len(answers)} payments settled in 20 s: {set(answers)}")
    right("payments settled")
