"""Each client's example pays and reconciles while its home site fails.

The truth is read over HTTP, so a client is never its own witness.
"""

import json
import os
import random
import subprocess
import sys
import threading
from codecs import BOM_UTF8
from collections import Counter, namedtuple
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path
from uuid import UUID, uuid4

import pytest
from conftest import Lab

CLIENTS = Path(__file__).parents[2] / "clients"
EXAMPLES: dict[str, list[str | Path]] = {
    "python": [sys.executable, "-u", CLIENTS / "python/examples/bank.py"],
    "java": [
        "java",
        "-cp",
        f"{CLIENTS}/java/target/*:{CLIENTS}/java/target/lib/*",
        CLIENTS / "java/examples/Bank.java",
    ],
}
FAULTS = {
    "killed": ["kill a"],
    "stopped": ["stop a"],
    "paused": ["pause a"],
    "cut_off": ["cut a:witness", "cut a:b"],
}
HANG_SECONDS = 300

PAYER, PAYEE = 1, 2
PAYING, EMPTY, PAID = range(1, 21), 21, [101, 102, 103, 2**64 - 1]
FUNDS = 2**62  # The payer's position needs more than 64 bits.
OPENING = dict.fromkeys(PAYING, FUNDS) | {EMPTY: 0} | dict.fromkeys(PAID, 7)
Payment = namedtuple("Payment", "id debit credit amount outcome")


def make_payments(count):
    """With random amounts, a payment that is doubled cannot hide one that is lost."""
    dice = random.Random(1)
    odd = {EMPTY: "declined insufficient_funds", PAID[0]: "rejected forbidden"}
    for debit in dice.choices([*PAYING, *odd], k=count):
        credit = dice.choice([account for account in PAID if account != debit])
        yield Payment(
            UUID(int=dice.getrandbits(128)),
            debit,
            credit,
            dice.randrange(1, 2**40),
            odd.get(debit, "settled"),
        )


def write_csv(path, header, rows):
    path.write_text("".join(",".join(map(str, row)) + "\n" for row in [[header], *rows]))
    return path


def open_for_business(lab, folder, count):
    """Brings the lab up, and writes a file of payments."""
    rows = [
        (account, PAYEE if account in PAID else PAYER, balance, 0) for account, balance in OPENING.items()
    ]
    lab.run(
        "up",
        "--accounts",
        write_csv(folder / "a.csv", "account,member,opening_balance,overdraft_limit", rows),
    )
    payments = list(make_payments(count))
    return payments, write_csv(
        folder / "p.csv", "id,debit,credit,amount", [payment[:4] for payment in payments]
    )


@pytest.fixture(params=EXAMPLES)
def start(request, lab, tmp_path):
    """Starts the example as a member whose home is site A. The first start stores the ledger ID."""
    started: list[tuple[subprocess.Popen[str], threading.Timer]] = []

    def start(member, *words, stdout=subprocess.PIPE):
        if not started and words != ("join",):
            finish(start(member, "join"))
        values = [",".join(lab.addresses("a")), ",".join(lab.addresses("b")), *lab.files(member)]
        names = [f"MERIDIAN_{name}" for name in ["HOME", "OTHER", "CA", "CERT", "KEY"]]
        env = os.environ | dict(zip(names, values, strict=True))
        process = subprocess.Popen(
            [*EXAMPLES[request.param], *map(str, words)], cwd=tmp_path, env=env, stdout=stdout, text=True
        )
        watchdog = threading.Timer(HANG_SECONDS, process.kill)
        watchdog.start()
        started.append((process, watchdog))
        return process

    yield start
    for process, watchdog in started:
        watchdog.cancel()
        process.kill()
        process.wait()


def finish(process):
    lines = process.stdout.read().splitlines()
    assert process.wait() == 0, lines[-5:]
    return lines


@pytest.mark.parametrize("fault", FAULTS)
def test_every_payment_takes_effect_exactly_once_while_the_home_site_is(lab, start, fault, tmp_path):
    payments, file = open_for_business(lab, tmp_path, 8000)
    settled = [payment for payment in payments if payment.outcome == "settled"]

    # The site fails while one bank pays and the other follows its feed. Neither can finish first, as
    # each writes more than a pipe holds.
    payee, payer = start(PAYEE, "reconcile", PAYEE, 1), start(PAYER, "pay", file)
    outcomes = [line.strip() for line in islice(payer.stdout, 500)]
    credits = [payee.stdout.readline().strip()]
    with ThreadPoolExecutor() as threads:
        strike = threads.submit(lambda: [lab.run(*step.split()) for step in FAULTS[fault]])
        outcomes += [line.strip() for line in islice(payer.stdout, 4000)]
        strike.result()
    outcomes += finish(payer)
    assert outcomes == [f"{payment.id} {payment.outcome}" for payment in payments]

    balances = Counter(OPENING)
    for payment in settled:
        balances.update({payment.debit: -payment.amount, payment.credit: payment.amount})
    assert {
        number: int(lab.ask("b", "GET", f"/v1/accounts/{number}")["balance"]) for number in OPENING
    } == balances

    # The whole file again gets the same answers, and the cut-off shows that it moved nothing.
    assert finish(start(PAYER, "pay", file)) == outcomes
    assert lab.ask("b", "POST", "/v1/cutoffs", {"id": str(uuid4())})["cutoff"] == "1"
    moved = sum(payment.amount for payment in settled)
    credits += finish(payee)
    assert credits.pop() == f"opening 28 moved {moved} position {28 + moved}"
    assert sorted(credits) == sorted(
        f"{payment.id} {payment.credit} {payment.debit} {payment.amount}" for payment in settled
    )
    opening = FUNDS * len(PAYING)
    assert (
        finish(start(PAYER, "reconcile", PAYER, 1))[-1]
        == f"opening {opening} moved {-moved} position {opening - moved}"
    )

    # The paid bank can look a payment up, and read a statement of several pages.
    received = [payment for payment in settled if payment.credit == PAID[-1]]
    assert finish(start(PAYEE, "lookup", received[0].id)) == [" ".join(map(str, received[0][1:]))]
    first, *postings, last = finish(start(PAYEE, "statement", PAID[-1]))
    assert (first, last) == (f"balance {balances[PAID[-1]]}", "opening 7")
    assert sorted(line.split()[0] for line in postings) == sorted(str(payment.id) for payment in received)


def test_a_rate_limit_and_a_change_of_certificate_cost_only_time(lab, start, tmp_path):
    payments, file = open_for_business(lab, tmp_path, 3000)
    lab.operate("limits", "set", PAYER, "--transfers", 500)
    payer = start(PAYER, "pay", file)
    outcomes = [payer.stdout.readline().strip()]
    rotate = [lab.program, "certs", "rotate", "--member", str(PAYER), "--cluster", lab.folder / "lab.json"]
    serial = json.loads(subprocess.check_output([*rotate, "--json"]))["members"][str(PAYER)]["serial"]
    lab.operate("certs", "revoke", "--member", PAYER, "--superseded", "--keep", serial, "--force")
    assert outcomes + finish(payer) == [f"{payment.id} {payment.outcome}" for payment in payments]


def test_a_bank_that_stored_the_old_ledger_id_is_told_of_a_restore(lab, start, tmp_path, capfd):
    payments, file = open_for_business(lab, tmp_path, 10)
    old = lab.cluster["id"]
    lab.operate("backup", "take", "--to", tmp_path / "backups")
    finish(start(PAYER, "pay", file))
    lab.run("restore", "--from", tmp_path / "backups")
    new, day = lab.cluster["id"], lab.cluster["predecessor"]["loss"]["since"][:10]
    capfd.readouterr()

    assert start(PAYER, "join").wait() == 1, "a second first contact would hide the restore"
    payer = start(PAYER, "pay", file)
    assert (payer.stdout.read(), payer.wait()) == ("", 1)
    report = f"{old} has been recovered or restored as ledger {new}, and transfers acknowledged since {day}"
    assert report in capfd.readouterr().err
    assert all(lab.ask("a", "GET", f"/v1/accounts/{account}")["balance"] == "7" for account in PAID)

    (tmp_path / "ledger-id").write_text(new)
    lab.operate("members", "confirm-blocks", "--all", "--ledger", new)
    assert finish(start(PAYER, "pay", file)) == [f"{payment.id} {payment.outcome}" for payment in payments]


def test_a_malformed_file_pays_nothing(lab, start, tmp_path, capfd):
    open_for_business(lab, tmp_path, 0)
    good, other = f"{uuid4()},1,2,1500", f"{uuid4()},1,2,1"
    for lines in [
        ["id,debit,credit,amount", good, f"{other},500"],
        ["id,debit,credit,amount", good, f"{other},"],
        ["id,credit,debit,amount", good],
        [good, other],
        [good],
    ]:
        payer = start(PAYER, "pay", write_csv(tmp_path / "bad.csv", lines[0], [[it] for it in lines[1:]]))
        assert (payer.stdout.read(), payer.wait()) == ("", 1), lines
        assert "id,debit,credit,amount" in capfd.readouterr().err
    short_id = write_csv(tmp_path / "bad.csv", "id,debit,credit,amount", [[good], [other[1:]]])
    assert start(PAYER, "pay", short_id).wait() == 1
    cut_off = tmp_path / "cut.csv"
    cut_off.write_text(f"id,debit,credit,amount\n{good[:-2]}")
    assert start(PAYER, "pay", cut_off).wait() == 1
    assert "cut off" in capfd.readouterr().err
    assert lab.ask("a", "GET", "/v1/accounts/1")["balance"] == str(FUNDS)


def test_a_key_works_as_the_usual_tools_write_it_or_is_refused_with_the_reason(
    lab, start, tmp_path, capfd, request
):
    open_for_business(lab, tmp_path, 0)
    key = Path(lab.files(PAYER)[2])

    def openssl(words: str) -> bytes:
        return subprocess.check_output(["openssl", *words.split()], input=key.read_bytes())

    def certify(generate: str) -> None:
        key.write_bytes(openssl(generate))
        (tmp_path / "request").write_bytes(openssl("req -new -subj /CN=bank -key /dev/stdin"))
        lab.operate("certs", "rotate", "--member", PAYER, "--request", tmp_path / "request")

    def refusal() -> str:
        assert start(PAYER, "statement", 1).wait() == 1
        return capfd.readouterr().err

    for generate in ["genrsa -traditional 2048", "ecparam -genkey -name prime256v1"]:
        certify(generate)
        key.write_bytes(BOM_UTF8 + key.read_bytes().replace(b"\n", b"\r\n"))
        assert finish(start(PAYER, "statement", 1))[0] == f"balance {FUNDS}", generate

    for unusable in [openssl("pkcs8 -topk8 -passout pass:secret"), openssl(generate)]:
        key.write_bytes(unusable)
        assert "a certificate and its key, as PEM without a passphrase" in refusal()
    certify("genpkey -algorithm ed25519")
    assert "an EC or RSA key" in refusal()
    certify("ecparam -genkey -name secp521r1")
    if "python" in request.node.name:
        assert "cannot use the P-521 key" in refusal()
    else:
        assert finish(start(PAYER, "statement", 1))[0] == f"balance {FUNDS}"


CONFIRMED_PAYMENT = """\
Held
available 895
HELD INV 7 105
open 12 105 open 34 100
HOLD
Settled Conflict
Settled
HOLD 100 POST 100 RETURN 30 30
Held Held Declined
Voided Settled
15 1 ; -30 2 INV 7AM09; 100 1 INV 7;
5000 INSUFFICIENT_FUNDS
revision 2
accounts 12 13
position 910
cutoff 1 400
"""


@pytest.mark.parametrize("language", EXAMPLES)
def test_a_client_confirms_and_returns_a_payment(lab: Lab, tmp_path: Path, language: str) -> None:
    rows = [(12, 7, 600, 0), (34, 8, 0, 0), (90, 9, 0, 0)]
    header = "account,member,opening_balance,overdraft_limit"
    lab.run("up", "--accounts", write_csv(tmp_path / "a.csv", header, rows))
    lab.operate("accounts", "fund", 12, "--amount", 400, "--id", uuid4())
    lab.operate("members", "set-quota", 7, "--accounts", 1)
    lab.operate("cutoff", "take")
    *runner, bank = EXAMPLES[language]
    name = {"python": "confirmed_payment.py", "java": "ConfirmedPayment.java"}[language]
    command = [*runner, Path(bank).with_name(name), lab.folder, *lab.addresses("a"), *lab.addresses("b")]
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=HANG_SECONDS, check=True)
    assert result.stdout == CONFIRMED_PAYMENT
