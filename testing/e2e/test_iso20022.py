"""Two banks use their ISO 20022 gateways, on a lab of real processes.

If ISO20022_OUTPUT names a folder, every message that a gateway wrote is saved there. That is for
testing/check_iso20022.sh, which validates them.
"""

import base64
import hashlib
import http.client
import json
import os
import re
import socket
import ssl
import subprocess
import time
import uuid
from pathlib import Path
from xml.etree import ElementTree

import pytest

SAMPLES = Path(__file__).parents[2] / "crates/iso20022/samples"
SAMPLE_UETR = "5b0c1f6e-7a39-4d52-9c1e-3f8a2d64b701"
ACCOUNTS = """account,member,opening_balance,overdraft_limit
12,7,100000000,0
13,7,5000,0
34,8,100000000,0
56,9,10000,0
"""
PATIENCE_SECONDS = 60
RELAYS = ("a", "b", "a2", "b2")


def until(condition):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (result := condition()):
        assert time.monotonic() < deadline, "the condition did not come true"
        time.sleep(0.05)
    return result


def keep(xml):
    if folder := os.environ.get("ISO20022_OUTPUT"):
        Path(folder, f"{uuid.uuid4()}.xml").write_text(xml)
    return ElementTree.fromstring(xml)


def find(tree, path):
    return tree.findtext(".//{*}" + path.replace("/", "/{*}"))


def outcome(report):
    return " ".join(filter(None, [find(report, "TxSts"), find(report, "StsRsnInf/Rsn/Cd")]))


def digest(data, length):
    return base64.urlsafe_b64encode(hashlib.sha256(data).digest()).decode()[:length]


class Payment:
    """Makes the samples be about a new payment from member 7 to member 8."""

    def __init__(self, has_uetr=True):
        self.tx_id, self.has_uetr = uuid.uuid4().hex, has_uetr
        hashed = uuid.UUID(bytes=hashlib.sha256(f"7:{self.tx_id}".encode()).digest()[:16])
        self.id = str(uuid.uuid4() if has_uetr else hashed)

    def message(self, family, *edits):
        xml = (SAMPLES / f"{family}.xml").read_text().replace("TX-1", self.tx_id)
        xml = xml.replace(SAMPLE_UETR, self.id) if self.has_uetr else re.sub(r"<\w*UETR>.*", "", xml)
        for old, new in edits:
            assert old in xml, old
            xml = xml.replace(old, new)
        return xml.encode()

    def rejection(self, code):
        reason = f"RJCT</TxSts><StsRsnInf><Rsn><Cd>{code}</Cd></Rsn></StsRsnInf>"
        return self.message("pacs.002", ("ACCP</TxSts>", reason))


class Bank:
    """A hub that turns to its other gateway for each request."""

    def __init__(self, addresses):
        self.addresses, self.cursor, self.inbox = addresses, "", []

    def once(self, method, path, body=None, headers=None):
        self.addresses.reverse()
        connection = http.client.HTTPConnection(self.addresses[0], timeout=PATIENCE_SECONDS)
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read().decode(), response.headers

    def call(self, *request):
        return until(lambda: (answer := self.once(*request))[0] != 503 and answer)

    def send(self, message):
        """The status and its reason, or else the HTTP status and its reason."""
        status, text, _ = self.call("POST", "/iso/messages", message)
        if status == 200:
            self.report = keep(text)
            return outcome(self.report)
        return f"{status} {json.loads(text).get('reason', '')}".strip()

    def read(self):
        status, text, _ = self.call("GET", f"/iso/inbox?after={self.cursor}&wait=1")
        assert status == 200, text
        page = json.loads(text)
        self.cursor = page["next"]
        for item in page["messages"]:
            if item["type"][:8] in ("pacs.002", "camt.054") or item.get("stand_in"):
                item["tree"] = keep(item["xml"])
            self.inbox.append(item)

    def has(self, family, payment):
        return [it for it in self.inbox if it["type"].startswith(family) and it["payment"] == payment.id]

    def receive(self, family, payment):
        return until(lambda: self.has(family, payment) or self.read())[0]

    def ending(self, payment):
        return outcome(self.receive("pacs.002", payment)["tree"])


class House:
    def __init__(self, lab):
        self.lab, self.file = lab, lab.folder / "iso20022.json"
        (lab.folder / "accounts.csv").write_text(ACCOUNTS)
        lab.run("up", "--accounts", lab.folder / "accounts.csv", "--iso20022")
        self.settings = json.loads(self.file.read_text())
        self.relays = dict(zip(RELAYS, self.settings["relays"] + self.settings["second_relays"], strict=True))
        self.payer, self.payee, self.third = (Bank(self.settings["gateways"][it][:]) for it in "789")
        # No hold may expire unasked, however busy the machine is.
        self.reconfigure(timeout_seconds=600)

    def reconfigure(self, rows="", **settings):
        self.file.write_text(json.dumps(self.settings | settings))
        with (self.lab.folder / self.settings["directory"]).open("a") as directory:
            directory.write(rows)
        self.lab.run("kill", "gateways")
        self.lab.run("start", "gateways")

    def balances(self, *accounts):
        return [int(self.lab.ask("a", "GET", f"/v1/accounts/{it}")["balance"]) for it in accounts]

    def settle(self, payment):
        assert self.payer.send(payment.message("pacs.008")) == "PDNG"
        assert self.payee.send(payment.message("pacs.002")) == "ACSC"

    def connect_to_relay(self, site, member):
        ca, cert, key = self.lab.files(member)
        tls = ssl.create_default_context(cafile=ca)
        tls.load_cert_chain(cert, key)
        return http.client.HTTPSConnection(self.relays[site], context=tls)

    def relay(self, site, member, method, path, body=None):
        connection = self.connect_to_relay(site, member)
        connection.request(method, path, body)
        response = connection.getresponse()
        return response.status, response.read()

    def own_gateway(self):
        """The command with which member 7 runs a gateway by itself, in the lab's folder."""
        lab, (ca, cert, key) = self.lab, self.lab.files(7)
        connect = ["connect", "--ca", ca, "--cert", cert, "--key", key, "--to", lab.folder / "bank.json"]
        subprocess.run([lab.program, *connect, *lab.addresses("a"), *lab.addresses("b")], check=True)
        options = "--cluster bank.json --directory iso20022/banks.csv --currency EUR --decimals 2"
        options += f" --reject-account {self.settings['reject_account']}"
        options += "".join(f" --relay {it}" for it in self.relays.values())
        return [lab.program, "iso20022", "gateway", *options.split()]

    def hold_without_gateway(self, payment, message, amount=1250):
        terms = ["--id", payment.id, "--debit", 12, "--credit", 34, "--amount", amount, "--hold-seconds", 600]
        self.lab.operate("transfer", "--member", 7, *terms, "--reference", "0" * 8 + digest(message, 27))


@pytest.fixture
def house(lab):
    return House(lab)


def test_banks_pay_reject_return_and_recall_with_or_without_a_uetr(house):
    payer, payee = house.payer, house.payee
    for has_uetr in (True, False):
        before, paid = house.balances(12, 34), Payment(has_uetr)
        assert payer.send(paid.message("pacs.028")) == "404 unknown_transfer"
        assert [payer.send(paid.message("pacs.008")) for _ in range(2)] == ["PDNG"] * 2
        assert find(payer.report, "OrgnlEndToEndId") == "Miete <März> & Gas"
        assert payee.receive("pacs.008", paid)["xml"].encode() == paid.message("pacs.008")
        assert payer.send(paid.message("pacs.002")) in ("403 forbidden", "404 unknown_transfer")
        assert [payee.send(paid.message("pacs.002")) for _ in range(2)] == ["ACSC"] * 2
        assert payee.send(paid.rejection("AC04")) == "ACSC"
        assert [payer.send(paid.message(it)) for it in ("pacs.008", "pacs.028")] == ["ACSC"] * 2
        assert payer.send(paid.message("pacs.008", ("March", "April"))) == "409 id_already_used"
        assert house.third.send(paid.message("pacs.028")) == "404 unknown_transfer"
        assert [payer.ending(paid), payee.ending(paid)] == ["ACSC"] * 2
        assert find(payer.receive("pacs.002", paid)["tree"], "OrgnlTxId") == paid.tx_id

        assert payer.send(paid.message("camt.056")) == "202"
        assert payee.receive("camt.056", paid)["xml"].encode() == paid.message("camt.056")
        assert payee.send(paid.message("camt.029")) == "202"
        assert payer.receive("camt.029", paid)["xml"].encode() == paid.message("camt.029")
        assert payee.send(paid.message("pacs.004", ("2.50", "12.51"))) == "400 exceeds_original"
        assert [payee.send(paid.message("pacs.004")) for _ in range(2)] == ["ACSC"] * 2
        assert payee.send(paid.message("pacs.004", ("2.50", "2.51"))) == "409 id_already_used"
        assert payer.receive("pacs.004", paid)["xml"].encode() == paid.message("pacs.004")
        assert find(payee.receive("camt.054", paid)["tree"], "RtrInf/Rsn/Cd") == "FOCR"

        rejected = Payment(has_uetr)
        assert payer.send(rejected.message("pacs.008")) == "PDNG"
        assert payee.send(rejected.rejection("AC04")) == "RJCT AC04"
        assert payee.send(rejected.message("pacs.002")) == "RJCT AC04"
        assert payee.send(rejected.message("pacs.004")) == "400 not_settled"
        assert [payer.ending(rejected), payee.ending(rejected)] == ["RJCT AC04"] * 2
        assert house.balances(12, 34) == [before[0] - 1000, before[1] + 1000]

    keys = [it["key"] for it in payer.inbox + payee.inbox if not it["type"].startswith("camt.0")]
    assert len(keys) == len(set(keys))


def test_only_a_stored_outcome_is_a_rejection_and_a_replay_outlives_the_directory(house):
    payer, payee = house.payer, house.payee
    late = ("<ChrgBr>", "<AccptncDtTm>2020-01-01T00:00:00+01:00</AccptncDtTm><ChrgBr>")
    total = ("<SttlmInf>", '<TtlIntrBkSttlmAmt Ccy="EUR">1</TtlIntrBkSttlmAmt><SttlmInf>')
    for edit, expected in [
        (("12.50", "9000000.00"), "RJCT AM04"),
        (late, "RJCT AB01"),
        (("12.50", "12.505"), "400 invalid_amount"),
        (total, "400 invalid_amount"),
        (("EUR", "USD"), "400 wrong_currency"),
        ((">7<", ">9<"), "403 forbidden"),
        ((">8<", ">7<"), "400 same_account"),
        (("Rent", "x" * 65536), "400 body_too_large"),
        (("<Document", "<!DOCTYPE Document><Document"), "400 malformed_xml"),
    ]:
        payment = Payment()
        assert payer.send(payment.message("pacs.008", edit)) == expected
        stored = expected if expected.startswith("RJCT") else "404 unknown_transfer"
        assert payer.send(payment.message("pacs.028")) == stored

    stranger, held, ignored = Payment(), Payment(), Payment()
    to_stranger = stranger.message("pacs.008", (">8<", ">BETAFRPP<"))
    assert [payer.send(to_stranger), payer.send(held.message("pacs.008"))] == ["RJCT RC01", "PDNG"]
    assert payee.send(held.message("pacs.002")) == "ACSC"
    house.reconfigure("8,BETAFRPPXXX,,34\n7,7,DE02 1203 0000 0000 2020 51,13\n", timeout_seconds=1)
    assert [payer.send(to_stranger), payer.send(held.message("pacs.008"))] == ["RJCT RC01", "ACSC"]
    assert payer.send(ignored.message("pacs.008", (">8<", ">BETAFRPP<"))) in ("PDNG", "RJCT AB05")
    assert payer.ending(ignored) == payee.send(ignored.message("pacs.002")) == "RJCT AB05"
    assert house.lab.ask("a", "GET", f"/v1/transfers/{ignored.id}")["debit"] == "13"
    assert house.balances(12, 13) == [100000000 - 1250, 5000]

    # Nothing of this body is ever sent, so an answer shows that the gateway did not wait for it.
    host, port = payer.addresses[0].split(":")
    with socket.create_connection((host, int(port)), timeout=PATIENCE_SECONDS) as connection:
        connection.sendall(
            b"POST /iso/messages HTTP/1.1\r\nhost: localhost\r\ncontent-length: 999999999\r\n\r\n"
        )
        assert b"body_too_large" in connection.recv(4096)
    for headers in ({"Origin": "https://example.invalid"}, {"Host": "example.invalid"}):
        assert payer.once("GET", "/iso/inbox", None, headers)[0] == 403
    for path in (
        "inbox?after=x",
        "inbox?wait=-1",
        "inbox?cursor=",
        "statements/%FF",
        "statements/12?cursor=1",
    ):
        status, text, _ = payer.once("GET", f"/iso/{path}")
        assert (status, json.loads(text)["reason"][:8]) == (400, "invalid_"), path


def test_no_money_moves_without_a_message_that_agrees_with_its_hold(house):
    payer, payee, before = house.payer, house.payee, house.balances(34)
    other = Payment()
    # Half of these are found by the inbox, and half by an acceptance that did not wait for it.
    for reads_inbox in (True, False):
        for stored, amount, expected in [
            (lambda it: it.message("pacs.008"), 1, "RJCT FF01"),
            (lambda it: it.message("pacs.008", (">8<", ">9<")), 1250, "RJCT FF01"),
            (lambda _: other.message("pacs.008", ("Rent", uuid.uuid4().hex)), 1250, "RJCT FF01"),
        ]:
            payment = Payment()
            message = stored(payment)
            assert house.relay("a", 7, "PUT", f"/v1/messages/{digest(message, 27)}?to=8", message)[0] == 201
            house.hold_without_gateway(payment, message, amount)
            told = payee.ending(payment) if reads_inbox else payee.send(payment.message("pacs.002"))
            assert told == payer.ending(payment) == expected
            assert find(payer.receive("pacs.002", payment)["tree"], "OrgnlTxId") != other.tx_id
            assert not payee.has("pacs.008", payment)
    assert house.balances(34) == before

    # A bystander's recall is not taken for the payer's, and a return without a message gets a stand-in.
    paid = Payment()
    house.settle(paid)
    forged = paid.message("camt.056", ("RECALL-1", "FORGED"))
    for site in "ab":
        assert house.relay(site, 9, "PUT", f"/v1/messages/recall.{digest(forged, 27)}?to=8", forged)[0] < 300
    assert [payee.send(paid.message("camt.056")), payer.send(paid.message("camt.029"))] == [
        "403 forbidden"
    ] * 2
    assert payer.send(paid.message("camt.056")) == "202"
    assert payee.receive("camt.056", paid)["xml"].encode() == paid.message("camt.056")
    house.lab.operate("return", paid.id, "--member", 8, "--amount", 30, "--return-id", uuid.uuid4())
    stand_in = payer.receive("pacs.004", paid)["tree"]
    assert [find(stand_in, it) for it in ("OrgnlUETR", "RtrdIntrBkSttlmAmt")] == [paid.id, "0.30"]

    # Another encoding arrives both as text and as the exact bytes.
    windows = Payment()
    text = windows.message("pacs.008", ("UTF-8", "UTF-16"), ("\n", "\r\n")).decode()
    assert payer.send(text.encode("utf-16")) == "PDNG"
    item = payee.receive("pacs.008", windows)
    assert base64.b64decode(item["base64"]) == text.encode("utf-16")
    assert find(ElementTree.fromstring(item["xml"].encode()), "Dbtr/Nm") == "Jürgen Müller"


def test_one_member_cannot_take_all_of_a_relays_connections(house):
    connections = [house.connect_to_relay("a", 9) for _ in range(65)]
    with pytest.raises(OSError):
        for connection in connections:
            connection.request("GET", "/livez")
            connection.getresponse()
    assert house.relay("a", 8, "GET", "/livez")[0] == 200


def test_a_relays_certificate_opens_no_node_and_passes_for_none(house):
    lab, node = house.lab, house.lab.addresses("a")[0]
    host = node.split(":")[0]
    lab.operate("certs", "issue", "--relay", host)
    ca, files = lab.files()[0], [lab.folder / f"relays/{host}.{it}" for it in ("pem", "key")]
    tls = ssl.create_default_context(cafile=ca)
    tls.load_cert_chain(*files)
    with pytest.raises(OSError):
        connection = http.client.HTTPSConnection(node, context=tls)
        connection.request("GET", "/livez")
        connection.getresponse()
    check = ["openssl", "verify", "-CAfile", ca, "-purpose", "sslserver"]
    assert subprocess.run([*check, files[0]]).returncode == 0
    assert subprocess.run([*check, "-verify_ip", host, files[0]]).returncode != 0


def test_a_gateway_demands_the_banks_own_certificates(house):
    lab, folder = house.lab, house.lab.folder
    host, port = house.payer.addresses[0].split(":")
    lab.run("kill", "gateways")
    gateway, (ca, cert, key) = house.own_gateway(), lab.files(7)

    def openssl(name, *more):
        new = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", f"/CN={name}"]
        files = ["-keyout", f"{name}.key", "-out", f"{name}.pem"]
        subprocess.run(["openssl", "req", "-x509", *new, *files, *more], cwd=folder, check=True)

    openssl("bank-ca", "-addext", "keyUsage=keyCertSign")
    for name in ("hub", "gateway"):
        leaf = ["-addext", "basicConstraints=CA:FALSE", "-addext", f"subjectAltName=IP:{host}"]
        openssl(name, "-CA", "bank-ca.pem", "-CAkey", "bank-ca.key", *leaf)
    own = ["--listen", f"{host}:{port}", "--cert", "gateway.pem", "--key", "gateway.key", "--hub-ca"]
    for options, expected in [
        (["--listen", f"{host}:{port}"], "--hub-ca"),
        (["--listen", f"0.0.0.0:{port}", "--trust-local-users"], "--hub-ca"),
        ([*own, ca], "cluster's authority"),
    ]:
        refusal = subprocess.run(gateway + options, cwd=folder, capture_output=True, text=True, timeout=60)
        assert refusal.returncode == 2 and expected in refusal.stderr

    def readiness(*files):
        tls = ssl.create_default_context(cafile=folder / "bank-ca.pem")
        if files:
            tls.load_cert_chain(*files)
        connection = http.client.HTTPSConnection(host, int(port), context=tls)
        try:
            connection.request("GET", "/readyz")
            return json.load(connection.getresponse()).get("member")
        except OSError:
            return None

    with subprocess.Popen([*gateway, *own, "bank-ca.pem"], cwd=folder) as process:
        try:
            assert until(lambda: readiness(folder / "hub.pem", folder / "hub.key")) == 7
            assert [readiness(), readiness(cert, key)] == [None, None]
        finally:
            process.kill()


def test_a_statement_adds_up_over_its_pages_and_other_postings_are_notified(house):
    payer, lab, paid, funding, plain = house.payer, house.lab, Payment(False), Payment(), Payment()
    assert payer.call("GET", "/iso/statements/12")[0] == 404
    lab.operate("cutoff", "take")
    house.settle(paid)
    lab.operate("accounts", "fund", 12, "--amount", 700, "--id", funding.id)
    terms = ["--id", plain.id, "--debit", 34, "--credit", 12, "--amount", 5, "--reference", "</Ref>&'\"]]>"]
    lab.operate("transfer", *terms)
    assert find(payer.receive("camt.054", funding)["tree"], "BkTxCd/Prtry/Cd") == "FUNDING"
    assert find(payer.receive("camt.054", plain)["tree"], "Prtry/Ref") == terms[-1]
    rows = "".join(f"{uuid.uuid4()};12;34;{number}\n" for number in range(1, 1201))
    (lab.folder / "batch.csv").write_text("id;debit;credit;amount\n" + rows)
    lab.operate("batch", lab.folder / "batch.csv", "--member", 7)
    lab.operate("cutoff", "take")

    def signed(element):
        units = int(element.findtext("{*}Amt").replace(".", ""))
        return -units if element.findtext("{*}CdtDbtInd") == "DBIT" else units

    def pages(query):
        while query:
            status, text, headers = payer.call("GET", f"/iso/statements/12?{query}")
            assert status == 200, text
            page = keep(text)
            balances = [(find(it, "Cd"), signed(it)) for it in page.iterfind(".//{*}Bal")]
            entries = page.findall(".//{*}Ntry")
            assert balances[0][1] + sum(map(signed, entries)) == balances[1][1]
            yield balances, entries
            query = headers["Meridian-Next"] and f"cursor={headers['Meridian-Next']}"
            assert find(page, "LastPgInd") == ("false" if query else "true")
            # The latest cut-off changes between two pages.
            lab.operate("cutoff", "take")

    (newer, first), (older, second) = pages("cutoff=latest")
    assert [len(first), len(second)] == [1000, 203]
    assert [older[0], older[1], newer[1]] == [("OPBD", 100000000), newer[0], ("CLBD", *house.balances(12))]
    assert find(second[0], "TxId") == paid.tx_id
    assert list(pages("cutoff=1")) == [([("OPBD", 100000000), ("CLBD", 100000000)], [])]
    assert payer.call("GET", "/iso/statements/34?cutoff=1")[0] == 403


def test_a_hub_is_told_when_the_ledger_has_changed(house):
    payer, lab, lost = house.payer, house.lab, Payment()
    old = payer.call("GET", "/readyz")[2]["Meridian-Ledger"]
    lab.operate("backup", "take", "--to", lab.folder / "backups")
    house.settle(lost)
    assert payer.ending(lost) == "ACSC"
    # The lab restarts its gateways with the new cluster file. A bank's own goes on with the old one.
    address = "127.0.202.1:" + payer.addresses[0].split(":")[1]
    gateway = [*house.own_gateway(), "--listen", address, "--trust-local-users"]
    with subprocess.Popen(gateway, cwd=lab.folder) as process:
        try:
            lab.run("restore", "--from", lab.folder / "backups")
            new, stale = lab.cluster["id"], Bank([address])
            assert stale.send(lost.message("pacs.008")) == "412 ledger_changed"
            assert stale.call("GET", "/iso/inbox")[2]["Meridian-Ledger"] == new
        finally:
            process.kill()
    status, text, headers = payer.call(
        "POST", "/iso/messages", lost.message("pacs.008"), {"Meridian-Ledger": old}
    )
    assert (status, json.loads(text)["loss"], headers["Meridian-Ledger"]) == (412, "since", new)
    assert json.loads(payer.call("GET", f"/iso/inbox?after={payer.cursor}")[1])["reason"] == "cursor_lost"
    lab.operate("members", "confirm-blocks", "--all", "--ledger", new)
    house.settle(lost)
    assert house.balances(34) == [100000000 + 1250]


def test_every_promise_holds_while_gateways_a_relay_and_a_site_are_killed(house):
    lab = house.lab
    house.reconfigure(timeout_seconds=5)
    rate, seconds = os.environ.get("ISO20022_RATE", "100"), os.environ.get("ISO20022_SECONDS", "20")
    bench = [lab.program, "iso20022", "bench", "--dir", lab.folder, "--mixed", "--json"]
    faults = [
        ("kill", "gateway-7a", "start"),
        ("kill", "gateway-8", "start"),
        ("wipe", "relay-b", "start"),
        ("kill", "a", "start"),
        ("pause", "relay-b", "resume"),
        ("pause", "gateway-8b", "resume"),
    ]
    before, done = house.balances(12), 0
    with subprocess.Popen([*bench, "--rate", rate, "--seconds", seconds], stdout=subprocess.PIPE) as process:
        try:
            until(lambda: house.balances(12) != before)
            end = time.monotonic() + int(seconds)
            while done < len(faults) or time.monotonic() < end:
                fault, target, cure = faults[done % len(faults)]
                lab.run(fault, target)
                time.sleep(1.5)
                lab.run(cure, target)
                time.sleep(1)
                done += 1
            result = json.loads(process.communicate(timeout=300)[0])
        finally:
            process.kill()
    print(json.dumps(result, indent=2))
    assert (result["violations"], process.returncode) == (0, 0)
    assert {"ACSC", "RJCT AC04", "RJCT AB05", "RJCT RC01"} <= result["outcomes"].keys()
    assert result["returns"] > result["stand_ins"] and result["recalls"] > 0
