"""The ISO 20022 relays lose no message, and no gateway takes a relay's silence for an answer."""

import contextlib
import functools
import http.client
import json
import os
import sqlite3
import ssl
import subprocess
import time
import uuid
from typing import Any

import pytest
from test_iso20022 import RELAYS, Bank, House, Payment, digest, find, until


@pytest.fixture
def house(lab: Any) -> House:
    return House(lab)


def refusal(bank: Bank, *request: Any) -> tuple[int, str]:
    status, text, _ = bank.once(*request)
    return status, "" if status == 200 else json.loads(text).get("reason", "")


def status_of(house: House, relay: str, member: int | None = None) -> Any:
    return json.loads(house.relay(relay, member, "GET", "/v1/status")[1])


def await_copies(house: House, relay: str) -> None:
    """Returns once the relay says that it has all that its peers have now."""
    began = time.monotonic()

    def is_up_to_date() -> bool:
        lags = [it["behind_ms"] for it in status_of(house, relay)["peers"]]
        return None not in lags and (time.monotonic() - began) * 1000 > max(lags) + 1000

    until(is_up_to_date)


def has_all(house: House, relay: str, texts: dict[str, bytes]) -> bool:
    return all(house.relay(relay, 8, "GET", f"/v1/messages/7/{it}") == (200, texts[it]) for it in texts)


def test_nothing_is_voided_dropped_or_left_unlabelled_for_want_of_a_message(house: House) -> None:
    payer, payee, lab = house.payer, house.payee, house.lab
    paid, waiting, without, refused = Payment(), Payment(), Payment(), Payment()
    house.settle(paid)
    lab.operate("cutoff", "take")
    assert payer.send(waiting.message("pacs.008")) == "PDNG"
    house.hold_without_gateway(without, without.message("pacs.008"))
    forged = paid.message("camt.056", ("RECALL-1", "FORGED"))
    assert house.relay("a", 9, "PUT", f"/v1/messages/recall.{digest(forged, 27)}?to=8", forged)[0] == 201

    # New gateways remember no message, and reach no relay.
    lab.run("kill", "relays")
    house.reconfigure(timeout_seconds=600)
    for path in ("/iso/inbox", "/iso/statements/34", "/readyz"):
        assert refusal(payee, "GET", path) == (503, "no_relay"), path
    for bank, message in ((payee, waiting.message("pacs.002")), (payer, refused.message("pacs.008"))):
        assert refusal(bank, "POST", "/iso/messages", message) == (503, "no_relay")
    assert payer.send(paid.message("pacs.008")) == "ACSC"

    lab.run("start", "relays")
    assert payer.send(refused.message("pacs.028")) == "404 unknown_transfer"
    assert payee.receive("pacs.008", waiting)["xml"].encode() == waiting.message("pacs.008")
    assert payee.send(waiting.message("pacs.002")) == "ACSC"
    assert find(payee.receive("pacs.002", paid)["tree"], "OrgnlTxId") == paid.tx_id
    assert paid.tx_id in payee.call("GET", "/iso/statements/34")[1]
    unmatched = until(lambda: [it for it in payee.inbox if it["type"] == "unmatched"] or payee.read())
    assert unmatched[0]["xml"].encode() == forged and not payee.has("camt.056", paid)

    # A hold without a message is not shown, and cannot be accepted. The bank can take it through the API.
    assert payee.ending(waiting) == "ACSC" and not payee.has("pacs.008", without)
    assert payee.send(without.message("pacs.002")) == "400 no_message"
    lab.operate("post", without.id, "--member", 8)
    assert payer.ending(without) == "ACSC"


def test_a_message_is_in_both_sites_or_on_two_disks_and_outlives_any_one(house: House) -> None:
    payer, payee, lab = house.payer, house.payee, house.lab
    first, second, third = Payment(), Payment(), Payment()
    path = f"/v1/messages/7/{digest(first.message('pacs.008'), 27)}"

    # Both sites serve, so the relays of one are not enough. With one of the other site's, they are.
    for relay in ("a", "a2"):
        await_copies(house, relay)
    lab.run("kill", "relays-b")
    assert refusal(payer, "POST", "/iso/messages", first.message("pacs.008")) == (503, "no_relay")
    lab.run("start", "relay-b2")
    house.settle(first)
    until(lambda: house.relay("a", 9, "GET", path)[0] != 503)
    assert [house.relay("a", it, "GET", path)[0] for it in (7, 8, 9)] == [200, 200, 404]
    assert house.relay("a", 8, "GET", "/v1/messages")[0] == 403
    assert house.relay("a", 7, "PUT", path.replace("/7/", "/") + "?to=8", b"other")[0] == 409
    assert [status_of(house, "a", it)["used_bytes"].keys() for it in (7, 8)] == [{"7"}, set()]

    # Site a goes on alone. A return without a message does not hold up the inbox, even after both of its
    # relays have restarted. One disk is too few.
    lab.run("kill", "b")
    lab.run("kill", "relays-a")
    lab.run("start", "relays-a")
    assert [payer.send(second.message(it)) for it in ("pacs.008", "camt.056")] == ["PDNG", "202"]
    lab.operate("return", first.id, "--member", 8, "--amount", 30, "--return-id", uuid.uuid4())
    assert payer.receive("pacs.004", first)["stand_in"]
    lab.run("wipe", "relay-a")
    assert refusal(payer, "POST", "/iso/messages", third.message("pacs.008")) == (503, "no_relay")

    # The empty relay does not deny a message, and all are refilled from the one disk that is left.
    lab.run("pause", "relay-a2")
    lab.run("start", "relay-a")
    status, text = house.relay("a", 8, "GET", path)
    assert (status, json.loads(text)["reason"]) == (503, "catching_up")
    lab.run("resume", "relay-a2")
    lab.run("start", "b")
    for relay in RELAYS:
        await_copies(house, relay)
    lab.run("wipe", "relay-a2")
    for gateway in (Bank([address]) for address in payee.addresses):
        assert gateway.call("GET", "/readyz")[0] == 200
    for family in ("pacs.008", "camt.056"):
        assert payee.receive(family, second)["xml"].encode() == second.message(family)

    lab.operate("certs", "revoke", "--member", 8)
    assert {house.relay(it, 8, "GET", path)[0] for it in ("a", "b", "b2")} <= {401, 503}
    until(lambda: house.relay("a", 8, "GET", path)[0] == 401)


def test_damage_and_a_second_text_are_mended_and_only_named_operators_read(house: House) -> None:
    lab, paid = house.lab, Payment()
    house.relays["far"] = house.settings["far_relay"]
    texts = {f"return.{number}": f"<message {number}>".encode().ljust(1400, b".") for number in range(12)}

    # Relay a has taken a text that no other relay has, and the others then take another for the same key.
    lab.run("kill", "relays")
    lab.run("start", "relay-a")
    assert house.relay("a", 7, "PUT", "/v1/messages/return.11?to=8", b"never acknowledged")[0] == 201
    lab.run("kill", "relay-a")
    for relay in RELAYS[1:]:
        lab.run("start", f"relay-{relay}")
    for key, text in texts.items():
        assert house.relay("b", 7, "PUT", f"/v1/messages/{key}?to=8", text)[0] == 201
    lab.run("start", "relay-far")
    for relay in ("a2", "b2", "far"):
        until(functools.partial(has_all, house, relay, texts))
    lab.run("start", "relay-a")
    until(lambda: has_all(house, "a", texts))

    # One relay gets a flipped bit, and another a page of zeros. Nobody asks for those messages.
    for relay, damage in (("a2", b"<massage 5>"), ("b2", bytes(4096))):
        lab.run("kill", f"relay-{relay}")
        file = lab.folder / f"iso20022/relay-{relay}/messages.sqlite"
        with contextlib.closing(sqlite3.connect(file)) as database:
            database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        place = file.read_bytes().index(b"<message 5>")
        with file.open("r+b") as disk:
            disk.seek(place // 4096 * 4096 if len(damage) == 4096 else place)
            disk.write(damage)
        lab.run("start", f"relay-{relay}")
        await_copies(house, relay)
        assert has_all(house, relay, texts), relay
    until(lambda: not file.exists())

    # The backup takes nothing from members. If both sites lose their disks, it still has every message.
    assert house.relay("far", 7, "PUT", "/v1/messages/key?to=8", b"")[0] == 403
    house.settle(paid)
    await_copies(house, "far")
    lab.run("wipe", "relays-a")
    lab.run("wipe", "relays-b")
    path = f"/v1/messages/7/{digest(paid.message('pacs.008'), 27)}"
    assert house.relay("far", None, "GET", path) == (200, paid.message("pacs.008"))
    until(lambda: "operator=operator" in (lab.folder / "logs/relay-far.log").read_text())

    lab.operate("certs", "issue", "--operator", "watcher", "--role", "viewer")
    tls = ssl.create_default_context(cafile=lab.files()[0])
    tls.load_cert_chain(lab.folder / "operator/watcher.pem", lab.folder / "operator/watcher.key")
    connection = http.client.HTTPSConnection(house.relays["far"], context=tls)
    connection.request("GET", path)
    assert connection.getresponse().status == 403


@pytest.mark.skipif("ISO20022_LONG" not in os.environ, reason="it needs a standby; set ISO20022_LONG")
def test_a_relay_serves_nobody_on_the_word_of_a_ledger_that_has_moved(lab: Any) -> None:
    lab.run("up", "--standby")
    house = House(lab)
    until(lambda: house.relay("a", 7, "GET", "/livez")[0] == 200)
    promote = ["standby", "promote", "--planned", "--yes", "--cluster", lab.folder / "standby/lab.json"]
    subprocess.run([lab.program, *promote], check=True)
    until(lambda: b"out_of_touch" in house.relay("a", 7, "GET", "/livez")[1])
