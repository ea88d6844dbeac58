"""A return without a stored digest, as release 9 left them, is damaged on one of the two old relays.

The two new, empty relays copy from that one before the other old relay starts.
The bug: the inbox gives the damaged text as exact. Right: it gives the payee's text, or a stand-in.
With --control nothing is damaged.
"""

import contextlib
import sqlite3

from helpers.hub import ACCOUNTS, Hub, field, original, pacs004, settle, status
from helpers.lab import CONTROL, Lab, bug, not_reached, right, until


def has_return(relay: str, change: str = "SELECT 1") -> bool:
    file = lab.dir / f"iso20022/relay-{relay}/messages.sqlite"
    with contextlib.closing(sqlite3.connect(file, isolation_level=None)) as database:
        database.execute(change)
        return bool(database.execute("SELECT 1 FROM messages WHERE key GLOB 'return.*'").fetchall())


with Lab(ACCOUNTS, "--iso20022") as lab:
    payer, payee = Hub(lab, 7), Hub(lab, 8)
    back = pacs004(original(settle(payer, payee, 5000)[0]), 100, "R1", note="IBAN-X")
    if status(payee.send(back)) != "ACSC" or not until(lambda: has_return("a") and has_return("b")):
        not_reached("there is no return")
    lab.do("kill", "relays")
    for relay in ("a", "b"):
        has_return(relay, "UPDATE messages SET digest = NULL")
    if not CONTROL:
        has_return("a", "UPDATE messages SET body = CAST(replace(body, 'IBAN-X', 'IBAN-Y') AS BLOB)")
    for relay in ("a2", "b2"):
        lab.do("wipe", f"relay-{relay}")
    for relay in ("a", "a2", "b2"):
        lab.do("start", f"relay-{relay}")
    if not until(lambda: has_return("a2") and has_return("b2")):
        not_reached("the new relays did not copy")
    lab.do("start", "relay-b")
    items = [it for it in payer.drain() if it["type"].startswith("pacs.004")]

if not items:
    not_reached("the return did not come")
if items[0]["xml"].encode() != back and not items[0].get("stand_in"):
    bug(f"the payee wrote IBAN-X, and the payer reads {field(items[0]['xml'], 'AddtlInf')}")
right("the payer got the payee's text, or a stand-in")
