"""The nodes' memory grows by several times what the ID filters need, although few holds are open.

It sends 3.4 million payments, each held and posted, as fast as they are answered. The bounded tables
are nearly full after the first 1.2 million. From then on the filters need 4 bytes a payment, and the
script allows 20. With --control the payments stop there, and the nodes are watched for another minute.
With --purge the allocator may give freed memory back, which saves over a third of it but does not end
its growth. It needs Go, and 7 GB in TMPDIR.

Needs: go
"""

import sys
import time

from helpers.lab import CONTROL, Lab, bug, not_reached, right
from helpers.stress import NODES, Load, accounts, memory_mb

WARM, TOTAL, SPAN, ALLOWED = 1_200_000, 3_400_000, 400_000, 20

with Lab(
    accounts(12),
    env={"MIMALLOC_PURGE_DELAY": "1000", "MIMALLOC_ALLOW_THP": "0"} if "--purge" in sys.argv else {},
) as lab:
    with Load(
        lab,
        banks=12,
        rate=100_000,
        backlog=4000,
        total=WARM + SPAN if CONTROL else TOTAL,
        seconds=600,
        hold=60,
        direct=True,
        feeds=False,
        tick=20,
    ) as load:
        samples = []
        while load.reader.is_alive():
            samples.append((load.lines[-1]["made"], sum(memory_mb(lab, it) for it in NODES) / len(NODES)))
            time.sleep(1)
    if CONTROL and load.end["made"] == WARM + SPAN:
        time.sleep(60)
        samples.append((TOTAL - 1, sum(memory_mb(lab, it) for it in NODES) / len(NODES)))
    elif load.end["made"] < TOTAL:
        not_reached(f"only {load.end['made']} payments were made")
    if load.end["wrong"]:
        bug(f"wrong answers: {load.end['wrong']}")
    early, late = (
        [mb for made, mb in samples if start <= made < start + SPAN] for start in (WARM, TOTAL - SPAN)
    )
    early, late = sum(early) / len(early), sum(late) / len(late)
    growth = (late - early) * 2**20 / (TOTAL - SPAN - WARM)
    (bug if growth > ALLOWED else right)(
        f"the mean node went from {early:.0f} to {late:.0f} MiB, which is {growth:.0f} bytes a payment"
    )
