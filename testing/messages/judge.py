"""Compares every status, inbox entry and statement with the ledger. Each rule yields what breaks it."""

import copy
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import replace
from xml.etree import ElementTree

from record import ACCOUNTS, OPENING_BALANCE, Books, Json, Message, Payment, find, hashed_id

STATUSES = {"settled": "ACSC", "declined": "RJCT", "voided": "RJCT", "expired": "RJCT"}


class Judge:
    """Judges the last of the ledgers. It may have kept what was sent to the earlier ones."""

    def __init__(self, ledgers: list[Books]) -> None:
        self.ledgers, self.books = ledgers, ledgers[-1]
        self.sent = {message for books in ledgers for message, _, _ in books.answers}
        self.payments = {it.about.id: it.about for it in self.sent if self.lookup(it.about)}
        self.returns = {(it.about, hashed_id(it.return_name)): it for it in self.sent if it.act == "return"}

    def lookup(self, payment: Payment) -> Json | None:
        """The ledger's record, unless that is of another message with the same ID."""
        found = self.books.lookups.get(payment.id)
        return found if found and found["reference"].endswith(payment.key) else None

    def truth(self, message: Message) -> tuple[str, str, int] | None:
        """The final status of what the message is about, with that thing's MsgId and amount."""
        found = self.lookup(message.about)
        if found and not message.return_name:
            return STATUSES.get(found["state"], "open"), message.about.name, int(found["amount"])
        for step in found["steps"] if found else []:
            if step["return_id"] == hashed_id(message.return_name):
                return STATUSES[step["outcome"]], message.return_name, int(step["amount"])
        return None

    def statuses(self) -> Iterator[str]:
        for message, code, text in self.books.answers:
            truth = None if message.act == "receipt" else self.truth(message)
            if code == 200:
                status, name = find(text, "TxSts"), find(text, "OrgnlMsgId")
                is_right = truth is not None and units(find(text, "IntrBkSttlmAmt")) == truth[2]
                may_be_pending = message.act in ("pay", "ask")
                is_right &= truth is not None and (
                    status == truth[0] or (status == "PDNG" and may_be_pending)
                )
                # A report lacks its labels while the relays are away, but never has another message's.
                is_right &= truth is not None and name in (truth[1], None)
            else:
                is_right = code == 202 if truth else 400 <= code < 500
            if not is_right:
                yield f"{message.act} of {message.about.name} got {code} {text}, but the ledger has {truth}"

    def money(self) -> Iterator[str]:
        acts = {(it.act, it.about) for it in self.sent}
        for id, found in self.books.lookups.items():
            payment = self.payments.get(id)
            terms = payment and (ACCOUNTS[payment.payer], ACCOUNTS[payment.payee], payment.units)
            if not payment or terms != tuple(int(found[it]) for it in ("debit", "credit", "amount")):
                yield f"no message asked for {found}"
                continue
            for step in found["steps"][1:]:
                if step["kind"] == "return":
                    asked = self.returns.get((payment, step["return_id"]))
                    is_asked = asked is not None and asked.units == int(step["amount"])
                else:
                    act = {"settled": "accept", "voided": "reject"}.get(step["outcome"])
                    is_asked = act is None or (act, payment) in acts
                if not is_asked:
                    yield f"no message about {payment.name} asked for {step}"

    def inboxes(self) -> Iterator[str]:
        expected = Counter[tuple[int, str, str, str]]()
        for id, payment in self.payments.items():
            found = self.books.lookups[id]
            if found["steps"][0]["outcome"] == "held":
                ending = f"{STATUSES.get(found['state'])} {payment.name} {payment.units}"
                expected[payment.payee, id, "pacs.008", payment.xml()] += 1
                expected.update((bank, id, "pacs.002", ending) for bank in (payment.payer, payment.payee))
            for step in found["steps"]:
                if step["outcome"] == "settled" and (it := self.returns.get((payment, step["return_id"]))):
                    expected[payment.payer, id, "pacs.004", it.xml] += 1
                    expected[payment.payee, id, "camt.054", f"DBIT {payment.name} {it.units}"] += 1
        items = [(bank, it) for bank, inbox in self.books.inboxes.items() for it in inbox]
        got = Counter((bank, *meaning(it)) for bank, it in items if not is_recall(it))
        yield from (f"an inbox lacks {it}" for it in expected - got)
        yield from (f"an inbox wrongly has {it}" for it in got - expected)

        # A recall may come twice. One whose payment a restore has lost comes as unmatched.
        recalls = {it for books in self.ledgers for it, code, _ in books.answers if code == 202}
        delivered = {(bank, it["xml"]) for bank, it in items if is_recall(it)}
        matched = {
            (bank, it["payment"], it["xml"]) for bank, it in items if it["type"].startswith("camt.056")
        }
        if differing := delivered ^ {(it.about.payee, it.xml) for it in recalls}:
            yield f"an inbox lacks, or wrongly has, the recalls {differing}"
        for it in recalls:
            if self.lookup(it.about) and (it.about.payee, it.about.id, it.xml) not in matched:
                yield f"the recall of {it.about.name} is not matched to its payment"

    def statements(self) -> Iterator[str]:
        for bank, pages in self.books.statements.items():
            balance, entries = OPENING_BALANCE, []
            for page in map(ElementTree.fromstring, pages):
                before, after = map(signed, page.iterfind(".//{*}Bal"))
                listed = page.findall(".//{*}Ntry")
                if (before, after) != (balance, balance + sum(map(signed, listed))):
                    yield f"a statement of bank {bank} goes from {before} to {after}, after {balance}"
                balance = after
                entries += [(find(it, "ClrSysRef"), signed(it), find(it, "Refs/MsgId")) for it in listed]
            names = {id: it.name for id, it in self.payments.items()}
            posted = [
                (it["transfer"].replace("-", ""), int(it["amount"]), names.get(it["transfer"]))
                for it in self.books.postings[bank]
            ]
            if Counter(entries) != Counter(posted):
                yield f"bank {bank}'s statements differ from its postings: {set(entries) ^ set(posted)}"

    def events(self) -> Iterator[str]:
        """An event has one meaning in all the ledgers, and what is lost and resent has one event."""
        meanings: dict[tuple[int, str], tuple[str, ...]] = {}
        events: dict[tuple[int, tuple[str, ...]], str] = {}
        for books in self.ledgers:
            for bank, item in ((bank, it) for bank, inbox in books.inboxes.items() for it in inbox):
                said, event = meaning(item), item["event"]
                if meanings.setdefault((bank, event), said) != said:
                    yield f"the event {event} is both {meanings[bank, event]} and {said}"
                # Two returns of one amount have notifications that say the same.
                if item["type"][:8] != "camt.054" and events.setdefault((bank, said), event) != event:
                    yield f"{said} has two events"


def units(text: str | None) -> int:
    return int((text or "0").replace(".", ""))


def signed(element: ElementTree.Element) -> int:
    return units(element.findtext("{*}Amt")) * (-1 if element.findtext("{*}CdtDbtInd") == "DBIT" else 1)


def is_recall(item: Json) -> bool:
    return item["type"][:8] in ("camt.056", "unmatche")


def meaning(item: Json) -> tuple[str, str, str]:
    family, said = item["type"][:8], item["xml"]
    paths = {"pacs.002": "TxSts OrgnlMsgId IntrBkSttlmAmt", "camt.054": "CdtDbtInd Refs/MsgId Amt"}
    if family in paths:
        status, name, amount = (find(said, it) for it in paths[family].split())
        said = f"{status} {name} {units(amount)}"
    return item["payment"], family, said


RULES = [Judge.statuses, Judge.money, Judge.inboxes, Judge.statements, Judge.events]


def violations(ledgers: list[Books]) -> list[str]:
    judge = Judge(ledgers)
    return [f"{rule.__name__}: {what}" for rule in RULES for what in rule(judge)]


def unnoticed_plants(ledgers: list[Books]) -> list[str]:
    """Plants one error at a time in a copy of a sound record, and names those that their rule misses."""

    def answer(books: Books, act: str, old: str, new: str) -> None:
        place, (message, code, text) = next(
            it for it in enumerate(books.answers) if it[1][0].act == act and old in it[1][2]
        )
        books.answers[place] = message, code, text.replace(old, new)

    def refusal_becomes_settled(books: Books) -> None:
        settled = next(it for it in books.answers if "ACSC" in it[2])
        other = replace(settled[0], about=replace(settled[0].about, name="ONWARD"))
        books.answers.append((other, *settled[1:]))

    def item(books: Books, family: str, holding: str = "") -> Json:
        return next(it for it in books.inboxes[8] if it["type"][:8] == family and holding in it["xml"])

    def rewrite(books: Books, family: str, old: str, new: str) -> None:
        found = item(books, family, old)
        found["xml"] = found["xml"].replace(old, new)

    def drop_recall(books: Books) -> None:
        xml = item(books, "camt.056")["xml"]
        books.inboxes[8] = [it for it in books.inboxes[8] if it["xml"] != xml]

    def misprint(books: Books, old: str, new: str) -> None:
        books.statements[7] = [it.replace(old, new, 1) for it in books.statements[7]]

    def settle_unasked(books: Books) -> None:
        next(it for it in books.lookups.values() if it["state"] == "voided")["steps"][1]["outcome"] = (
            "settled"
        )

    plants: list[tuple[str, str, Callable[[Books], object]]] = [
        ("statuses", "a wrong status", lambda it: answer(it, "ask", "ACSC", "RJCT")),
        ("statuses", "a return's wrong status", lambda it: answer(it, "ask about return", "ACSC", "RJCT")),
        ("statuses", "a wrong label", lambda it: answer(it, "accept", "<OrgnlMsgId>", "<OrgnlMsgId>X")),
        ("statuses", "another payment's status", refusal_becomes_settled),
        ("money", "a post that nobody asked for", settle_unasked),
        ("money", "a wrong payee", lambda it: next(iter(it.lookups.values())).update(credit="1")),
        ("inboxes", "a lost payment", lambda it: it.inboxes[8].remove(item(it, "pacs.008"))),
        ("inboxes", "a doubled return", lambda it: it.inboxes[8].append(item(it, "pacs.004"))),
        ("inboxes", "a changed name", lambda it: rewrite(it, "pacs.008", "Müller", "Miller")),
        ("inboxes", "a wrong ending", lambda it: rewrite(it, "pacs.002", "ACSC", "RJCT")),
        ("inboxes", "a lost recall", drop_recall),
        ("statements", "an entry on the wrong side", lambda it: misprint(it, "DBIT", "CRDT")),
        ("statements", "a wrong reference", lambda it: misprint(it, "<Refs><MsgId>", "<Refs><MsgId>X")),
        ("statements", "a lost entry", lambda it: it.postings[7].append(it.postings[7][0])),
        ("events", "an event with two meanings", lambda it: rewrite(it, "pacs.002", "ACSC", "RJCT")),
        ("events", "a second event", lambda it: item(it, "pacs.002", "ACSC").update(event="new")),
    ]
    missed = []
    for rule, name, plant in plants:
        plant(damaged := copy.deepcopy(ledgers[-1]))
        if not any(getattr(Judge([*ledgers[:-1], damaged]), rule)()):
            missed.append(name)
    return missed
