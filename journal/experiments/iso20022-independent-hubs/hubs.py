"""Plays two banks' hubs by docs/iso20022.md while processes are killed, and judges the record.

    hubs.py PROGRAM LAB SECONDS SEED

The lab has account 12 of member 7 and account 34 of member 8, no postings so far, and a time-out of 5 s.
"""

import base64
import csv
import hashlib
import http.client
import json
import random
import subprocess
import sys
import threading
import time
import uuid
from collections import Counter, defaultdict
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

PROGRAM, LAB, SECONDS, SEED = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4])
GATEWAYS = json.loads((LAB / "iso20022.json").read_text())["gateways"]
ACCOUNT = {7: 12, 8: 34}
RATE = 60
FATES = ["accept", "reject", "ignore", "race", "late", "return", "recall", "unfunded", "stranger"]
FAULTS = [
    ("kill", it)
    for it in ["gateway-7a", "gateway-8", "relay-a", "a", "gateway-7", "relay-b", "b", "gateway-8b"]
]
FAULTS += [("pause", it) for it in ("relay-a", "gateway-8a", "a")]


@dataclass
class Payment:
    payer: int
    fate: str
    units: int
    tx_id: str
    id: str
    has_uetr: bool
    encoding: str
    finals: set[str] = field(default_factory=set)
    returns: dict[int, set[str]] = field(default_factory=lambda: defaultdict(set))
    inbox: Counter[tuple[int, str]] = field(default_factory=Counter)
    sent: dict[str, set[bytes]] = field(default_factory=lambda: defaultdict(set))
    was_held: bool = False


payments: dict[str, Payment] = {}
wrong: list[str] = []
seen: Counter[str] = Counter()
jobs: list[Future[None]] = []
pool, stop = ThreadPoolExecutor(300), threading.Event()


def call(member: int, path: str, body: bytes | None = None) -> tuple[int, bytes, str | None]:
    while True:
        try:
            connection = http.client.HTTPConnection(random.choice(GATEWAYS[str(member)]), timeout=3)
            connection.request("POST" if body else "GET", path, body)
            answer = connection.getresponse()
            if answer.status != 503:
                return answer.status, answer.read(), answer.getheader("Meridian-Next")
            seen["503"] += 1
        except (OSError, http.client.HTTPException):
            seen["broken"] += 1
        time.sleep(0.1)


def text(tree: ElementTree.Element, path: str) -> str:
    return tree.findtext(".//{*}" + path.replace("/", "/{*}")) or ""


def status(xml: bytes | str) -> str:
    tree = ElementTree.fromstring(xml)
    return f"{text(tree, 'TxSts')} {text(tree, 'Rsn/Cd')}".strip()


def agent(role: str, member: int) -> str:
    return f"<{role}><FinInstnId><ClrSysMmbId><MmbId>{member}</MmbId></ClrSysMmbId></FinInstnId></{role}>"


def money(tag: str, units: int) -> str:
    return f'<{tag} Ccy="EUR">{units // 100}.{units % 100:02}</{tag}>'


def send(it: Payment, member: int, kind: str, root: str, body: str) -> tuple[int, bytes]:
    xml = f'<?xml version="1.0" encoding="{it.encoding}"?>\r\n<Document '
    xml += f'xmlns="urn:iso:std:iso:20022:tech:xsd:{kind}"><{root}>{body}</{root}></Document>\r\n'
    it.sent[kind[:8]].add(xml.encode(it.encoding))
    return call(member, "/iso/messages", xml.encode(it.encoding))[:2]


def note(it: Payment, into: set[str], code: int, answer: bytes) -> None:
    if code != 200:
        wrong.append(f"{it.id} {it.fate}: {code} {answer!r}")
    elif status(answer) == "PDNG":
        it.was_held = True
    else:
        into.add(status(answer))


def about(it: Payment) -> str:
    name = f"<OrgnlUETR>{it.id}</OrgnlUETR>" if it.has_uetr else f"<OrgnlTxId>{it.tx_id}</OrgnlTxId>"
    return f"{name}<OrgnlTxRef>{agent('DbtrAgt', it.payer)}</OrgnlTxRef>"


def pay(it: Payment) -> None:
    uetr, was_final = f"<UETR>{it.id}</UETR>" * it.has_uetr, bool(it.finals)
    body = f"<GrpHdr><MsgId>{it.tx_id}</MsgId></GrpHdr><CdtTrfTxInf><PmtId><EndToEndId>é&amp;</EndToEndId>"
    body += f"<TxId>{it.tx_id}</TxId>{uetr}</PmtId>{money('IntrBkSttlmAmt', it.units)}"
    body += agent("DbtrAgt", it.payer) + agent("CdtrAgt", 99 if it.fate == "stranger" else 15 - it.payer)
    code, answer = send(it, it.payer, "pacs.008.001.08", "FIToFICstmrCdtTrf", body + "</CdtTrfTxInf>")
    note(it, it.finals, code, answer)
    if was_final and b"PDNG" in answer:
        wrong.append(f"{it.id}: PDNG after a final status")


def decide(it: Payment, verdict: str, pause: float = 0) -> None:
    time.sleep(pause)
    reason = "<StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>" * (verdict == "RJCT")
    body = f"<TxInfAndSts>{about(it)}<TxSts>{verdict}</TxSts>{reason}</TxInfAndSts>"
    note(it, it.finals, *send(it, 15 - it.payer, "pacs.002.001.10", "FIToFIPmtStsRpt", body))


def give_back(it: Payment, units: int) -> None:
    body = f"<TxInf><RtrId>R{units}</RtrId>{about(it)}{money('RtrdIntrBkSttlmAmt', units)}</TxInf>"
    note(it, it.returns[units], *send(it, 15 - it.payer, "pacs.004.001.09", "PmtRtr", body))


def recall(it: Payment) -> None:
    body = f"<Undrlyg><TxInf>{about(it)}</TxInf></Undrlyg>"
    if (answer := send(it, it.payer, "camt.056.001.08", "FIToFIPmtCxlReq", body))[0] != 202:
        wrong.append(f"{it.id}: recall {answer!r}")


def answer_recall(it: Payment) -> None:
    body = f"<CxlDtls><TxInfAndSts>{about(it)}</TxInfAndSts></CxlDtls>"
    if (answer := send(it, 15 - it.payer, "camt.029.001.09", "RsltnOfInvstgtn", body))[0] != 202:
        wrong.append(f"{it.id}: answer {answer!r}")


def ask(it: Payment) -> None:
    body = f"<TxInf>{about(it)}</TxInf>"
    note(it, it.finals, *send(it, it.payer, "pacs.028.001.03", "FIToFIPmtStsReq", body))


def twice(*job: Any) -> None:
    jobs.extend(pool.submit(*job) for _ in range(2))


def receive(member: int, item: dict[str, Any]) -> None:
    it, kind = payments[item["payment"]], item["type"][:8]
    it.inbox[member, kind] += 1
    exact = base64.b64decode(item["base64"]) if "base64" in item else item["xml"].encode()
    if item.get("stand_in"):
        seen["stand_in"] += 1
    elif kind not in ("pacs.002", "camt.054") and exact not in it.sent[kind]:
        wrong.append(f"{it.id}: other bytes in a {kind}")
    if kind == "pacs.008" and it.fate != "ignore":
        twice(decide, it, "RJCT" if it.fate == "reject" else "ACCP", 4.9 * (it.fate == "late"))
        if it.fate == "race":
            twice(decide, it, "RJCT")
    elif kind == "pacs.002":
        it.was_held = True
        it.finals.add(status(item["xml"]))
        jobs.append(pool.submit(pay, it))
        if status(item["xml"]) == "ACSC" and (it.fate, member) == ("return", 15 - it.payer):
            twice(give_back, it, 1)
            twice(give_back, it, 2)
        elif status(item["xml"]) == "ACSC" and (it.fate, member) == ("recall", it.payer):
            twice(recall, it)
    elif kind == "camt.056":
        twice(answer_recall, it)
        twice(give_back, it, it.units)


def read_inbox(member: int) -> None:
    cursor, keys = "", set()
    while not stop.is_set():
        code, answer, _ = call(member, f"/iso/inbox?after={cursor}&wait={random.choice([0, 1, 1, 1])}")
        assert code == 200, answer
        page = json.loads(answer)
        for item in page["messages"]:
            if item["key"] not in keys:
                keys.add(item["key"])
                receive(member, item)
            elif item["type"][:8] not in ("camt.056", "camt.029"):
                wrong.append(f"{item['key']} came twice")
        cursor = page["next"]


def meridian(*words: str) -> str:
    where = ["--dir", str(LAB)] if words[0] == "lab" else ["--cluster", str(LAB / "lab.json")]
    return subprocess.run([PROGRAM, *words, *where], check=True, capture_output=True, text=True).stdout


def inject(end: float) -> None:
    for fault, target in random.Random(SEED).sample(FAULTS, len(FAULTS)) * 9:
        if time.time() > end:
            return
        meridian("lab", fault, target)
        time.sleep(2)
        meridian("lab", "start" if fault == "kill" else "resume", target)
        time.sleep(2)
        seen[f"{fault} {target}"] += 1


def statement(member: int) -> dict[str, list[int]]:
    rows = csv.DictReader(meridian("statement", str(ACCOUNT[member]), "--csv").splitlines())
    postings: dict[str, list[int]] = defaultdict(list)
    for row in rows:
        postings[row["transfer"]].append(int(row["amount"]))
    entries: list[int] = []
    cursor: str | None = ""
    while cursor is not None:
        _, page, cursor = call(member, f"/iso/statements/{ACCOUNT[member]}?cursor={cursor}")
        for entry in ElementTree.fromstring(page).iterfind(".//{*}Ntry"):
            sign = -1 if text(entry, "CdtDbtInd") == "DBIT" else 1
            entries.append(sign * int(text(entry, "Amt").replace(".", "")))
    if sorted(entries) != sorted(it for each in postings.values() for it in each):
        wrong.append(f"member {member}'s camt.053 differs from the ledger's statement")
    return postings


def judge(it: Payment, books: dict[int, dict[str, list[int]]]) -> None:
    payer, payee, settled = it.payer, 15 - it.payer, it.finals == {"ACSC"}
    moved = [it.units] * settled + [-units for units in it.returns]
    reasons = {"unfunded": {"AM04"}, "stranger": {"RC01"}}.get(it.fate, {"AB05", "FF10"})
    reasons |= {"AC04"} if it.fate in ("reject", "race") else set()
    recalled = settled and it.fate == "recall"
    checks = {
        "one final status": len(it.finals) == 1,
        "a fitting reason": settled or {final[5:] for final in it.finals} <= reasons,
        "settled only if accepted": not settled or it.fate not in ("reject", "ignore"),
        "returns settle": all(each == {"ACSC"} for each in it.returns.values()),
        "payee's postings": sorted(books[payee].pop(it.id, [])) == sorted(moved),
        "payer's postings": sorted(-units for units in books[payer].pop(it.id, [])) == sorted(moved),
        "message once": settled <= it.inbox[payee, "pacs.008"] <= 1,
        "ending once": it.inbox[payer, "pacs.002"] == it.inbox[payee, "pacs.002"] == it.was_held,
        "returns once": it.inbox[payer, "pacs.004"] == it.inbox[payee, "camt.054"] == len(it.returns),
        "recall and answer": it.inbox[payee, "camt.056"] == it.inbox[payer, "camt.029"] == recalled,
    }
    wrong.extend(f"{it.id} {it.fate} {it.finals}: not {name}" for name, holds in checks.items() if not holds)
    seen.update(it.finals)
    seen.update({"returns": len(it.returns), "recalls": int(recalled)})


def main() -> None:
    draw, end = random.Random(SEED), time.time() + SECONDS
    readers = [pool.submit(read_inbox, member) for member in ACCOUNT]
    jobs.append(pool.submit(inject, end))
    while time.time() < end:
        payer, fate, tx_id = draw.choice([7, 8]), draw.choice(FATES), uuid.uuid4().hex
        hashed = uuid.UUID(bytes=hashlib.sha256(f"{payer}:{tx_id}".encode()).digest()[:16])
        has_uetr, units = draw.random() < 0.5, 10**14 if fate == "unfunded" else draw.randint(3, 99999)
        encoding = draw.choice(["UTF-8", "UTF-16", "ISO-8859-1"])
        it = Payment(payer, fate, units, tx_id, str(uuid.uuid4() if has_uetr else hashed), has_uetr, encoding)
        payments[it.id] = it
        twice(pay, it)
        time.sleep(1 / RATE)
    while jobs:
        while jobs:
            jobs.pop().result()
        time.sleep(10)
    stop.set()
    for reader in readers:
        reader.result()
    list(pool.map(ask, payments.values()))
    meridian("cutoff", "take")
    books = {member: statement(member) for member in ACCOUNT}
    for it in payments.values():
        judge(it, books)
    wrong.extend(f"{id} moved money unasked" for book in books.values() for id in book)
    print(len(payments), "payments", dict(seen), len(wrong), "wrong", *wrong[:20], sep="\n")
    sys.exit(bool(wrong))


main()
