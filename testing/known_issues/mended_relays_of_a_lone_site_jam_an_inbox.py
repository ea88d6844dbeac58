"""Once each relay of a lone site has mended one message, an inbox waits until the other site is back.

Both relays are level and lack nothing, but neither calls a message absent. A return through the ledger's own
API has no message, so the payer's inbox stops at it, and a payment to that bank expires.
With --control no message is damaged.
"""

import sqlite3
import time
import uuid

from helpers.hub import ACCOUNTS, Hub, original, pacs002, pacs008, pacs028, read, settings, settle, status
from helpers.lab import CONTROL, Lab, bug, not_reached, right

with Lab(ACCOUNTS, "--iso20022") as lab:
    settings(lab, timeout_seconds=8)
    h7, h8 = Hub(lab, 7), Hub(lab, 8)
    first, state = settle(h7, h8, 5000)
    h7.drain(), h8.drain()
    lab.do("kill", "b")
    for relay in ["relay-a", "relay-a2"][: 0 if CONTROL else 2]:
        lab.do("kill", relay)
        file = lab.dir / "iso20022" / relay / "messages.sqlite"
        with sqlite3.connect(file) as database:
            database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        database.close()
        file.write_bytes(file.read_bytes().replace(b"<Nm>Debtor", b"<Nm>Eebtor"))
        lab.do("start", relay)
        time.sleep(5)
    is_whole = any("<Nm>Debtor" in it["xml"] for it in Hub(lab, 8).drain())
    back = lab.final(
        8, "POST", f"/v1/transfers/{first}/returns", {"return_id": str(uuid.uuid4()), "amount": "100"}
    )[1]
    uetr = str(uuid.uuid4())
    if [state, is_whole, back.get("outcome"), status(h8.send(pacs008(8, 7, 700, uetr)))] != [
        "ACSC",
        True,
        "settled",
        "PDNG",
    ]:
        not_reached(str([state, is_whole, back]))
    for _ in range(10):
        for it in read(h7, 1):
            if it["type"].startswith("pacs.008"):
                h7.send(pacs002(original(it["payment"])))
    fate = status(h8.send(pacs028(original(uetr))))
    said = f"a payment to bank 7: {fate}; its inbox: {h7.call('/iso/inbox?after=' + h7.cursor)[0]}; /readyz: {h7.call('/readyz')[0]}"
    right(said) if fate == "ACSC" else bug(said)
