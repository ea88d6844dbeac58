"""A message moves only the money that it is about, and an answer says only what is true of its subject."""

from datetime import UTC, datetime, timedelta

from conftest import Lab
from test_iso20022 import House, Payment, find, keep, outcome

Edit = tuple[str, str]
PAYMENT, RETURN = "pacs.008.001.08", "pacs.004.001.10"
WRONG = "400 wrong_original"


def agent(role: str, member: int) -> str:
    return f"<{role}><FinInstnId><ClrSysMmbId><MmbId>{member}</MmbId></ClrSysMmbId></FinInstnId></{role}>"


def before(name: str, text: str) -> Edit:
    return f"<{name}>", f"{text}<{name}>"


def about(message_id: str, kind: str = PAYMENT, more: str = "") -> Edit:
    group = f"<OrgnlMsgId>{message_id}</OrgnlMsgId><OrgnlMsgNmId>{kind}</OrgnlMsgNmId>"
    return before("OrgnlTxId", f"<OrgnlGrpInf>{group}</OrgnlGrpInf>{more}")


def appended(text: str, to: str = "TxInf") -> Edit:
    return f"</{to}>", f"{text}</{to}>"


def from_to(sender: int, receiver: int) -> Edit:
    return appended(agent("InstgAgt", sender) + agent("InstdAgt", receiver))


def check_onward_payments(house: House) -> None:
    payee, paid = house.payee, Payment()
    house.settle(paid)

    def ask(*edits: Edit) -> str:
        return str(payee.send(paid.message("pacs.028", *edits)))

    # The second payment has not arrived yet.
    assert [ask(), ask(about("PAY-1")), ask(about("OTHER-HOP", "MT103"), from_to(8, 7))] == ["ACSC"] * 3
    assert [ask(about("ONWARD")), ask(from_to(8, 9))] == [WRONG] * 2
    onward = paid.message("pacs.008", ("PAY-1", "ONWARD"), (">8<", ">9<"), (">7<", ">8<"))
    assert payee.send(onward) == "409 id_already_used"
    assert [ask(), ask(about("ONWARD")), ask(about("ONWARD"), from_to(8, 9))] == [WRONG] * 3
    assert [ask(about("PAY-1")), ask(from_to(8, 7))] == ["ACSC"] * 2
    assert payee.send(paid.message("pacs.004", (">7<", ">9<"))) == WRONG


def check_loose_labels_beside_a_uetr(house: House) -> None:
    payer, payee, paid, other = house.payer, house.payee, Payment(), Payment(has_uetr=False)
    assert [payer.send(it.message("pacs.008")) for it in (paid, other)] == ["PDNG"] * 2
    for kind in ("camt.056.001.08", "pacs.009.001.08", RETURN, "MT202", "FIToFIPmtCxlReq"):
        assert payee.send(paid.message("pacs.002", about("RECALL-1", kind))) == WRONG
    assert payee.send(paid.message("pacs.002", (paid.tx_id, other.tx_id))) == WRONG
    reversed_ends = f"<OrgnlTxRef>{agent('DbtrAgt', 8)}</OrgnlTxRef>"
    assert payer.send(paid.message("pacs.028", appended(reversed_ends))) == WRONG
    assert payer.send(paid.message("pacs.028", from_to(8, 7))) == WRONG
    assert payer.send(paid.message("pacs.028")) == "PDNG"

    loose = about("OTHER-HOP", "MT103", "<OrgnlEndToEndId>Miete</OrgnlEndToEndId>")
    net = '<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">12.00</IntrBkSttlmAmt></OrgnlTxRef>'
    assert payee.send(paid.message("pacs.002", loose, appended(net, "TxInfAndSts"))) == "ACSC"
    labels = [find(payee.report, it) for it in ("OrgnlMsgId", "OrgnlMsgNmId", "OrgnlEndToEndId")]
    assert labels == ["PAY-1", PAYMENT, "Miete <März> & Gas"]
    assert payer.send(paid.message("camt.056", loose)) == "202"
    assert payee.send(paid.message("camt.029", about("RECALL-1", "camt.056.001.08"))) == "202"
    assert payee.send(paid.message("pacs.004", loose)) == "ACSC"
    assert payee.receive("camt.056", paid) and payer.receive("camt.029", paid)


def check_a_tx_id_that_is_used_twice(house: House) -> None:
    payer, payee, paid = house.payer, house.payee, Payment(has_uetr=False)
    # Bank 7 pays for a customer of bank 9, which has a payment of its own with the same TxId.
    own = paid.message("pacs.008", ("PAY-1", "OWN-9"), (">7<", ">9<"), ("12.50", "7.00"))
    assert house.third.send(own) == "PDNG"
    assert (
        payer.send(paid.message("pacs.008", (">7<", ">9<"), before("Dbtr", agent("InstgAgt", 7)))) == "PDNG"
    )
    only_debtors_agent = (agent("InstdAgt", 7), f"<OrgnlTxRef>{agent('DbtrAgt', 9)}</OrgnlTxRef>")
    balances = house.balances(12, 56)
    assert (
        payee.send(paid.message("pacs.002", only_debtors_agent, about("ON-ITS-WAY")))
        == "404 unknown_transfer"
    )
    for family in ("pacs.002", "pacs.004"):
        assert payee.send(paid.message(family, only_debtors_agent)) == WRONG
        assert payee.send(paid.message(family, only_debtors_agent, about("PAY-1"))) == "ACSC"
    assert house.balances(12, 56) == [balances[0] - 1000, balances[1]]
    assert house.third.send(own) == "PDNG"

    # Two banks can also have the same MsgId.
    twin = Payment(has_uetr=False)
    assert house.third.send(twin.message("pacs.008", (">7<", ">9<"))) == "PDNG"
    assert (
        payer.send(twin.message("pacs.008", (">7<", ">9<"), before("Dbtr", agent("InstgAgt", 7)))) == "PDNG"
    )
    assert payee.send(twin.message("pacs.002", only_debtors_agent, about("PAY-1"))) == WRONG

    assert payer.send(paid.message("pacs.008", ("PAY-1", "TUESDAY"))) == "409 id_already_used"
    amount = '<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">99</IntrBkSttlmAmt></OrgnlTxRef>'
    for edit in (
        about("TUESDAY"),
        before("OrgnlTxId", "<OrgnlEndToEndId>X</OrgnlEndToEndId>"),
        appended(amount),
    ):
        assert [payer.send(paid.message(it, edit)) for it in ("pacs.028", "camt.056")] == [WRONG] * 2
    assert payer.send(paid.message("pacs.028", about("PAY-1"))) == "ACSC"


def check_questions_about_returns(house: House) -> None:
    payee, paid = house.payee, Payment()
    assert house.payer.send(paid.message("pacs.008")) == "PDNG"
    assert payee.send(paid.message("pacs.004", ("RETURN-1", "TOO-EARLY"))) == "400 not_settled"
    assert payee.send(paid.message("pacs.002")) == "ACSC"

    def ask(message_id: str, return_id: str) -> str:
        named = about(message_id, RETURN, f"<OrgnlInstrId>{return_id}</OrgnlInstrId>")
        return str(payee.send(paid.message("pacs.028", named)))

    assert ask("RETURN-1", "RTR-1") == "404 unknown_transfer"
    assert payee.send(paid.message("pacs.004")) == "ACSC"
    house.lab.operate("accounts", "block", 34, "--member", 8)
    assert payee.send(paid.message("pacs.004", ("-1<", "-2<"))) == "RJCT AC06"
    assert [ask("RETURN-1", "RTR-1"), ask("RETURN-3", "RTR-1")] == ["ACSC", WRONG]
    assert ask("RETURN-2", "RTR-2") == "RJCT AC06"
    assert [find(payee.report, it) for it in ("OrgnlMsgId", "OrgnlMsgNmId")] == ["RETURN-2", RETURN]


def check_terms(house: House) -> None:
    now = datetime.now(UTC)

    def on(days: int, times: str = "") -> Edit:
        return before("ChrgBr", f"<IntrBkSttlmDt>{(now + timedelta(days)).date()}</IntrBkSttlmDt>{times}")

    for edit, expected in [
        (on(0), "PDNG"),
        (on(3), "400 unsupported_term"),
        (("CLRG", "COVE"), "400 unsupported_term"),
        (("UTF-8", "US-ASCII"), "400 malformed_xml"),
        (on(-2, "<SttlmTmReq><RjctTm>12:00:00Z</RjctTm></SttlmTmReq>"), "RJCT AB01"),
    ]:
        assert house.payer.send(Payment().message("pacs.008", edit)) == expected
    paid = Payment()
    house.settle(paid)
    assert house.payee.send(paid.message("pacs.004", ("CLRG", "COVE"))) == "400 unsupported_term"


def check_a_partial_post(house: House) -> None:
    payer, paid = house.payer, Payment()
    assert payer.send(paid.message("pacs.008")) == "PDNG"
    house.lab.operate("post", paid.id, "--member", 8, "--amount", 1)
    told = [payer.send(paid.message(it)) for it in ("pacs.008", "pacs.028")]
    assert [*told, payer.ending(paid), house.payee.ending(paid)] == ["ACWC AM09"] * 4
    assert find(payer.report, "AddtlInf") == "Only 0.01 of 12.50 has settled"


def check_that_silent_relays_refuse_nothing(house: House) -> None:
    earlier, paid = Payment(has_uetr=False), Payment()
    paid.tx_id = earlier.tx_id
    assert [house.payer.send(it.message("pacs.008")) for it in (earlier, paid)] == ["PDNG"] * 2
    house.lab.run("kill", "relays")
    assert house.payee.once("POST", "/iso/messages", paid.message("pacs.002"))[0] == 503
    house.lab.run("start", "relays")
    assert house.payee.send(paid.message("pacs.002")) == "ACSC"


def test_a_message_acts_only_on_its_own_payment_and_on_its_own_terms(lab: Lab) -> None:
    house = House(lab)
    check_onward_payments(house)
    check_loose_labels_beside_a_uetr(house)
    check_a_tx_id_that_is_used_twice(house)
    check_terms(house)
    check_a_partial_post(house)
    check_that_silent_relays_refuse_nothing(house)
    check_questions_about_returns(house)


def test_an_event_and_a_statement_keep_their_meaning_across_a_restore(lab: Lab) -> None:
    house = House(lab)
    payer, payee = house.payer, house.payee
    returned, resent, rejected = Payment(), Payment(), Payment()
    first, second = (returned.message("pacs.004", ("RTR-1", it)) for it in ("RTR-1", "RTR-2"))

    def read_books() -> tuple[dict[str, tuple[str, str]], str, set[str | None]]:
        """What the payer's inbox says under each event, its statement's ID, and that statement's entries."""
        payer.cursor, payer.inbox = "", []
        lab.operate("cutoff", "take")
        payer.ending(resent)
        payer.ending(rejected)
        payer.receive("pacs.004", returned)
        while second.decode() not in (it["xml"] for it in payer.inbox):
            payer.read()
        events = {
            it["event"]: (it["payment"], outcome(it["tree"]) if "tree" in it else it["xml"])
            for it in payer.inbox
        }
        assert len(events) == len(payer.inbox)
        page = keep(payer.call("GET", "/iso/statements/12?cutoff=2")[1])
        opened, closed = (it.findtext("{*}Dt/{*}DtTm") for it in page.iterfind(".//{*}Bal"))
        times = [it.text for it in page.iterfind(".//{*}BookgDt/{*}DtTm")]
        assert opened == find(keep(payer.call("GET", "/iso/statements/12?cutoff=1")[1]), "Bal/Dt/DtTm")
        assert opened <= min(times) <= max(times) <= closed
        return events, find(page, "Stmt/Id"), {it.text for it in page.iterfind(".//{*}NtryRef")}

    lab.operate("cutoff", "take")
    house.settle(returned)
    assert [payer.send(it.message("pacs.008")) for it in (resent, rejected)] == ["PDNG"] * 2
    lab.operate("backup", "take", "--to", lab.folder / "backups")
    lost = [resent.message("pacs.002"), rejected.message("pacs.002"), first, second]
    assert [payee.send(it) for it in lost] == ["ACSC"] * 4
    old, old_id, old_entries = read_books()
    old_report = find(payer.receive("pacs.002", rejected)["tree"], "MsgId")

    lab.run("restore", "--from", lab.folder / "backups")
    lab.operate("members", "confirm-blocks", "--all", "--ledger", lab.cluster["id"])
    again = [resent.message("pacs.002"), rejected.rejection("AC04"), second]
    assert [payee.send(it) for it in again] == ["ACSC", "RJCT AC04", "ACSC"]
    new, new_id, new_entries = read_books()

    assert all(old[event] == new[event] for event in old.keys() & new.keys())
    assert {old[it] for it in old.keys() - new.keys()} == {
        (rejected.id, "ACSC"),
        (returned.id, first.decode()),
    }
    assert [new[it] for it in new.keys() - old.keys()] == [(rejected.id, "RJCT AC04")]
    assert old_report != find(payer.receive("pacs.002", rejected)["tree"], "MsgId")
    assert old_id != new_id and new_entries == old_entries & new.keys() and len(new_entries) == 3
