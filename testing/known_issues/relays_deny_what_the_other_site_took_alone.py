"""After two outages of a site, one after the other, relays deny messages that are safe on the other site's disks.

Site b is down, and site a takes a payment and a return. The nodes of site b return, and site a goes down.
Only then do site b's relays start. The inboxes pass the payment for good, and give a stand-in for the return.
With --control those relays start before site a goes down.
"""

import time
import uuid

from helpers.hub import ACCOUNTS, Hub, original, pacs004, pacs008, read, settings, settle, status
from helpers.lab import CONTROL, Lab, bug, not_reached, right, until

with Lab(ACCOUNTS, "--iso20022") as lab:
    settings(lab, timeout_seconds=600)
    h7, h8 = Hub(lab, 7, 1), Hub(lab, 8, 1)
    first, state = settle(h7, h8, 5000)
    h7.drain(), h8.drain()
    lab.do("kill", "b")
    uetr = str(uuid.uuid4())
    answers = [
        state,
        status(h7.send(pacs008(7, 8, 700, uetr))),
        status(h8.send(pacs004(original(first), 100, "R1"))),
    ]
    if answers != ["ACSC", "PDNG", "ACSC"]:
        not_reached(str(answers))
    for name in ["b1", "b2", "b3"] + ["relays-b"] * CONTROL:
        lab.do("start", name)
    until(lambda: not lab.status().get("grant")) or not_reached("b does not rejoin")
    time.sleep(2)
    lab.do("kill", "a")
    CONTROL or lab.do("start", "relays-b")
    until(lambda: lab.status().get("grant") == "b") or not_reached("b does not serve")
    time.sleep(3)
    got8, got7 = read(h8, 3), read(h7, 3)
    lab.do("start", "a")
    time.sleep(6)
    got8, got7 = got8 + h8.drain(), got7 + h7.drain()
    has_it = lambda items: any(it["type"].startswith("pacs.008") and it["payment"] == uetr for it in items)
    returns = [it.get("stand_in", False) for it in got7 if it["type"].startswith("pacs.004")]
    said = (
        f"pacs.008 shown: {has_it(got8)} (on rereading: {has_it(Hub(lab, 8).drain())}); stand-in: {returns}"
    )
    right(said) if has_it(got8) and returns == [False] else bug(said)
