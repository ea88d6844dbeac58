"""The messages that the hubs send, and the record of all that they and the ledger have said."""

import base64
import hashlib
import uuid
from dataclasses import dataclass, field
from typing import Any
from xml.etree import ElementTree

Json = dict[str, Any]
ACCOUNTS = {7: 12, 8: 34, 9: 56}
OPENING_BALANCE = 10**9
PAYMENT, RETURN, RECALL = "pacs.008.001.08", "pacs.004.001.10", "camt.056.001.08"
CREATED = "<CreDtTm>2026-01-05T09:30:00Z</CreDtTm>"
ONE = "<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"


def tag(name: str, text: object) -> str:
    return f"<{name}>{text}</{name}>" if text else ""


def agent(role: str, member: int | None) -> str:
    return tag(role, tag("FinInstnId", tag("ClrSysMmbId", tag("MmbId", member))))


def money(name: str, units: int) -> str:
    return f'<{name} Ccy="EUR">{units // 100}.{units % 100:02}</{name}>'


def document(kind: str, root: str, body: str) -> str:
    return f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{kind}">{tag(root, body)}</Document>'


def header(message_id: str, more: str = "") -> str:
    return tag("GrpHdr", tag("MsgId", message_id) + CREATED + more)


def find(xml: str | ElementTree.Element, path: str) -> str | None:
    tree = ElementTree.fromstring(xml) if isinstance(xml, str) else xml
    return tree.findtext(".//{*}" + path.replace("/", "/{*}"))


def hashed_id(text: str) -> str:
    return str(uuid.UUID(bytes=hashlib.sha256(text.encode()).digest()[:16]))


@dataclass(frozen=True)
class Payment:
    """One pacs.008. Several may have the same `id`, and the ledger takes only one of those."""

    name: str
    payer: int
    payee: int
    units: int
    uetr: str | None
    tx_id: str
    debtors_agent: int
    padding: int

    @property
    def id(self) -> str:
        return self.uetr or hashed_id(f"{self.payer}:{self.tx_id}")

    @property
    def key(self) -> str:
        return base64.urlsafe_b64encode(hashlib.sha256(self.xml().encode()).digest()).decode()[:27]

    def xml(self) -> str:
        ids = tag("EndToEndId", f"E{self.tx_id}") + tag("TxId", self.tx_id) + tag("UETR", self.uetr)
        body = tag("PmtId", ids) + money("IntrBkSttlmAmt", self.units) + tag("ChrgBr", "SLEV")
        body += agent("InstgAgt", self.payer) + agent("InstdAgt", self.payee) + "<Dbtr><Nm>Müller</Nm></Dbtr>"
        body += agent("DbtrAgt", self.debtors_agent) + agent("CdtrAgt", self.payee) + "<Cdtr/>"
        body += tag("RmtInf", tag("Ustrd", "x" * 100) * self.padding)
        return document(PAYMENT, "FIToFICstmrCdtTrf", header(self.name, ONE) + tag("CdtTrfTxInf", body))

    def original(self, message_id: str | None, kind: str = PAYMENT, instruction: str = "") -> str:
        group = message_id and tag("OrgnlMsgId", message_id) + tag("OrgnlMsgNmId", kind)
        names = tag("OrgnlInstrId", instruction) + tag("OrgnlTxId", self.tx_id) + tag("OrgnlUETR", self.uetr)
        return tag("OrgnlGrpInf", group) + names


@dataclass(frozen=True)
class Message:
    """`act` is pay, accept, reject, ask, receipt, return, ask about return, or recall."""

    act: str
    sender: int
    about: Payment
    xml: str
    return_name: str = ""
    units: int = 0


@dataclass
class Books:
    """All that was said while one ledger served. The ledger's part is read once everything has ended."""

    answers: list[tuple[Message, int, str]] = field(default_factory=list)
    inboxes: dict[int, list[Json]] = field(default_factory=lambda: {it: [] for it in ACCOUNTS})
    statements: dict[int, list[str]] = field(default_factory=dict)
    lookups: dict[str, Json] = field(default_factory=dict)
    postings: dict[int, list[Json]] = field(default_factory=dict)
