"""Calls with any certificate that the lab has issued, and a second admin host."""

import copy
import shutil
import ssl
import uuid

from helpers.lab import not_reached, transfer

ACCOUNTS = [(70, 7, 1000, 0), (71, 7, 1000, 0), (80, 8, 1000, 0), (90, 9, 1000, 0)]
DATA_NODES = ["a1", "a2", "a3", "b1", "b2", "b3"]


def new_id():
    return str(uuid.uuid4())


def must(done, what):
    return done if done.returncode == 0 else not_reached(f"{what} failed: {done.stdout}{done.stderr}")


def hold_key(lab, name, stem):
    """From now on, `lab.call(name, ...)` uses the certificate that is in the files STEM.pem and STEM.key now."""
    context = ssl.create_default_context(cafile=lab.dir / "ca.pem")
    context.load_cert_chain(f"{stem}.pem", f"{stem}.key")
    lab._tls[name] = context


def issue(lab, name, *roles):
    must(
        lab.run("certs", "issue", "--operator", name, *[word for role in roles for word in ("--role", role)]),
        "certs issue",
    )
    hold_key(lab, name, lab.dir / "operator" / name)


def named(lab):
    return {"Meridian-Ledger": lab.file["id"]}


def settles(lab, node="a1", seconds=20, member=7):
    debit, credit = member * 10, 80 if member != 8 else 70
    return (
        lab.final(member, "POST", "/v1/transfers", transfer(debit, credit, 1), node=node, seconds=seconds)[
            1
        ].get("outcome")
        == "settled"
    )


def far(lab, directory="standby"):
    new = copy.copy(lab)
    new.dir, new._tls = lab.dir / directory, {}
    new.env = {**lab.env, "MERIDIAN_CLUSTER": str(new.dir / "lab.json")}
    return new


def other_host(lab):
    """A second admin host, with copies of the cluster file and of the operators' certificates."""
    new = copy.copy(lab)
    new.dir, new._tls = lab.root / "other-host", {}
    shutil.copytree(lab.dir / "operator", new.dir / "operator")
    for name in ("lab.json", "ca.pem"):
        shutil.copy(lab.dir / name, new.dir)
    new.env = {**lab.env, "MERIDIAN_CLUSTER": str(new.dir / "lab.json")}
    return new


def cut_off(lab, node):
    for other in [*DATA_NODES, "witness"]:
        if other != node:
            lab.do("cut", f"{node}:{other}")


def standby_follows(lab):
    machines = (lab.status().get("standby") or {}).get("machines", [])
    return any(it["lag_ms"] is not None and it["lag_ms"] < 3000 for it in machines)


def audit(lab, node="a1"):
    return lab.final("operator", "GET", "/v1/audit", node=node)[1].get("entries", [])


def pacs008(uetr, debtor="Debtor"):
    """A payment of 5.00 from member 7 to member 8."""
    agent = lambda role, member: (
        f"<{role}><FinInstnId><ClrSysMmbId><MmbId>{member}</MmbId></ClrSysMmbId></FinInstnId></{role}>"
    )
    return (
        f'<?xml version="1.0" encoding="UTF-8"?>\n<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>'
        f"<GrpHdr><MsgId>{uuid.uuid4().hex}</MsgId><CreDtTm>2027-01-05T09:30:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>"
        f'<CdtTrfTxInf><PmtId><EndToEndId>E2E</EndToEndId><UETR>{uetr}</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">5.00</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>'
        f"<Dbtr><Nm>{debtor}</Nm></Dbtr>{agent('DbtrAgt', 7)}{agent('CdtrAgt', 8)}<Cdtr><Nm>Creditor</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"
    ).encode()
