"""What a bank's payment hub sends to its ISO 20022 gateways, and reads from them."""

import http.client
import json
import time
import uuid
from xml.etree import ElementTree

ACCOUNTS = [(12, 7, 100_000_000, 0), (34, 8, 100_000_000, 0), (56, 9, 100_000_000, 0)]
ACCOUNT = {7: 12, 8: 34, 9: 56}


def tag(name, text):
    return "" if text is None else f"<{name}>{text}</{name}>"


def agent(role, member):
    return (
        ""
        if member is None
        else f"<{role}><FinInstnId><ClrSysMmbId><MmbId>{member}</MmbId></ClrSysMmbId></FinInstnId></{role}>"
    )


def money(name, units):
    return f'<{name} Ccy="EUR">{units // 100}.{units % 100:02}</{name}>'


def document(kind, root, body):
    return f'<?xml version="1.0" encoding="UTF-8"?>\n<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{kind}"><{root}>{body}</{root}></Document>'.encode()


def header(msg, more=""):
    return f"<GrpHdr><MsgId>{msg or uuid.uuid4().hex}</MsgId><CreDtTm>2027-01-05T09:30:00Z</CreDtTm>{more}</GrpHdr>"


ONE = "<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"


def pacs008(payer, payee, units, uetr=None, tx=None, msg=None, e2e="E2E", rest="", creditor_account=None):
    account = (
        ""
        if creditor_account is None
        else f"<CdtrAcct><Id><Othr><Id>{creditor_account}</Id></Othr></Id></CdtrAcct>"
    )
    body = (
        f"<CdtTrfTxInf><PmtId>{tag('EndToEndId', e2e)}{tag('TxId', tx)}{tag('UETR', uetr)}</PmtId>{money('IntrBkSttlmAmt', units)}"
        f"<ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Debtor</Nm></Dbtr>{agent('DbtrAgt', payer)}{agent('CdtrAgt', payee)}"
        f"<Cdtr><Nm>Creditor</Nm></Cdtr>{account}{rest}</CdtTrfTxInf>"
    )
    return document("pacs.008.001.08", "FIToFICstmrCdtTrf", header(msg, ONE) + body)


def original(uetr=None, tx=None, of=None, instruction=None, e2e=None):
    """`of` is the (MsgId, type) of the message that is meant."""
    group = (
        ""
        if of is None
        else f"<OrgnlGrpInf><OrgnlMsgId>{of[0]}</OrgnlMsgId><OrgnlMsgNmId>{of[1]}</OrgnlMsgNmId></OrgnlGrpInf>"
    )
    return (
        group
        + tag("OrgnlInstrId", instruction)
        + tag("OrgnlEndToEndId", e2e)
        + tag("OrgnlTxId", tx)
        + tag("OrgnlUETR", uetr)
    )


def pacs002(about, status="ACCP", code=None, sender=None, to=None):
    reason = "" if code is None else f"<StsRsnInf><Rsn><Cd>{code}</Cd></Rsn></StsRsnInf>"
    body = f"<TxInfAndSts>{about}<TxSts>{status}</TxSts>{reason}{agent('InstgAgt', sender)}{agent('InstdAgt', to)}</TxInfAndSts>"
    return document("pacs.002.001.10", "FIToFIPmtStsRpt", header(None) + body)


def pacs028(about, sender=None, to=None, rest=""):
    return document(
        "pacs.028.001.03",
        "FIToFIPmtStsReq",
        f"{header(None)}<TxInf>{about}{agent('InstgAgt', sender)}{agent('InstdAgt', to)}{rest}</TxInf>",
    )


def pacs004(about, units, rtr, msg=None, code="FOCR", sender=None, to=None, note=None):
    body = (
        f"<TxInf>{tag('RtrId', rtr)}{about}{money('RtrdIntrBkSttlmAmt', units)}{agent('InstgAgt', sender)}{agent('InstdAgt', to)}"
        f"<RtrRsnInf><Rsn><Cd>{code}</Cd></Rsn>{tag('AddtlInf', note)}</RtrRsnInf></TxInf>"
    )
    return document("pacs.004.001.10", "PmtRtr", header(msg, ONE) + body)


def assignment(id, sender, to):
    return (
        f"<Assgnmt><Id>{id or uuid.uuid4().hex}</Id><Assgnr>{agent('Agt', sender)}</Assgnr><Assgne>{agent('Agt', to)}</Assgne>"
        "<CreDtTm>2027-01-05T09:30:00Z</CreDtTm></Assgnmt>"
    )


def camt056(about, sender, to, id=None, rest=""):
    body = f"<Undrlyg><TxInf>{about}<CxlRsnInf><Rsn><Cd>FRAD</Cd></Rsn></CxlRsnInf></TxInf></Undrlyg>{rest}"
    return document("camt.056.001.08", "FIToFIPmtCxlReq", assignment(id, sender, to) + body)


def camt029(about, sender, to, id=None):
    body = f"<Sts><Conf>RJCR</Conf></Sts><CxlDtls><TxInfAndSts>{about}</TxInfAndSts></CxlDtls>"
    return document("camt.029.001.09", "RsltnOfInvstgtn", assignment(id, sender, to) + body)


def field(xml, path):
    return ElementTree.fromstring(xml).findtext(".//{*}" + path.replace("/", "/{*}"))


def status(answer):
    """Such as `ACSC`, `RJCT AM04` or `409 id_already_used`."""
    code, body = answer[:2]
    if code == 200:
        return f"{field(body, 'TxSts')} {field(body, 'Rsn/Cd') or ''}".strip()
    return f"{code} {json.loads(body).get('reason', '') if body[:1] == b'{' else ''}".strip()


class Hub:
    def __init__(self, lab, member, which=0):
        self.lab, self.member, self.cursor = lab, member, ""
        self.address = settings(lab)["gateways"][str(member)][which]

    def call(self, path, body=None, timeout=30, headers=None):
        """(status, body, headers). The status is 0 if no answer came."""
        if headers is None:
            headers = {}
        link = http.client.HTTPConnection(self.address, timeout=timeout)
        try:
            link.request("GET" if body is None else "POST", path, body, headers)
            reply = link.getresponse()
            return reply.status, reply.read(), reply.headers
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode(), {}
        finally:
            link.close()

    def send(self, message, seconds=40):
        """Sends the same bytes again after a 503 or a broken connection."""
        deadline = time.monotonic() + seconds
        while (answer := self.call("/iso/messages", message))[0] in (0, 503) and time.monotonic() < deadline:
            time.sleep(0.2)
        return answer

    def page(self, wait=1):
        """The next messages of the inbox, or None after an error."""
        self.last = code, body, _ = self.call(
            f"/iso/inbox?wait={wait}&after={self.cursor}", timeout=wait + 30
        )
        if code != 200:
            return None
        page = json.loads(body)
        self.cursor = page["next"]
        return page["messages"]

    def drain(self, pages=200):
        """All messages, until a wait of a second has given none."""
        found = []
        for _ in range(pages):
            page = self.page()
            if page == []:
                break
            if page is None:
                time.sleep(0.2)
            found += page or []
        return found


def settings(lab, **changes):
    """The lab's settings. With changes, it restarts the gateways."""
    file = lab.dir / "iso20022.json"
    now = {**json.loads(file.read_text()), **changes}
    if changes:
        file.write_text(json.dumps(now))
        lab.do("kill", "gateways")
        lab.do("start", "gateways")
    return now


def read(hub, seconds):
    """What the inbox gives in this time. It goes on after a refusal."""
    found, end = [], time.monotonic() + seconds
    while time.monotonic() < end:
        code, body, _ = hub.call(f"/iso/inbox?wait=1&after={hub.cursor}", timeout=4)
        if code == 200:
            hub.cursor = json.loads(body)["next"]
            found += json.loads(body)["messages"]
        else:
            time.sleep(0.1)
    return found


def balance(lab, account):
    return int(lab.final("operator", "GET", f"/v1/accounts/{account}")[1]["balance"])


def settle(payer, payee, units, **more):
    """Pays and accepts. Returns the UETR, and the payee's status."""
    uetr = more.pop("uetr", None) or str(uuid.uuid4())
    payer.send(pacs008(payer.member, payee.member, units, uetr, **more))
    return uetr, status(payee.send(pacs002(original(uetr))))
