"""Draws what the banks do. A story is a payment and the messages that follow it, in their order."""

import uuid
from dataclasses import replace
from random import Random

from record import (
    ACCOUNTS,
    CREATED,
    ONE,
    RECALL,
    RETURN,
    Message,
    Payment,
    agent,
    document,
    header,
    money,
    tag,
)


def draw(rng: Random, number: int) -> list[Message]:
    payer, payee, third = rng.sample(sorted(ACCOUNTS), 3)
    uetr = str(uuid.UUID(int=rng.getrandbits(128), version=4)) if rng.random() < 0.6 else None
    padding = rng.choice([0, 0, 0, 50])
    first = Payment(f"M{number}", payer, payee, rng.randint(10, 9999), uetr, f"T{number}", payer, padding)
    second = replace(first, name=f"N{number}")
    twist = rng.random()
    if twist < 0.2 and uetr:
        # The payee passes it on, or back, with the same UETR.
        onward = replace(second, payer=payee, payee=rng.choice([payer, third]))
        return [pay(first), verdict(rng, first), pay(onward), ask(onward, rng.choice([None, onward.name]))]
    if twist < 0.2:
        # The payer uses its TxId again.
        again = replace(second, payee=rng.choice([payee, third]))
        return [pay(first), verdict(rng, first), pay(again), ask(again, again.name), recall(again)]
    if twist < 0.4 and not uetr:
        # The payer pays for the third bank's customer, and that bank has the same TxId for its own payment.
        first, own = replace(first, debtors_agent=third), replace(second, payer=third, debtors_agent=third)
        return [pay(own), pay(first), *rest(rng, first), *rest(rng, own)]
    return [pay(first), *rest(rng, first)]


def rest(rng: Random, payment: Payment) -> list[Message]:
    story = [recall(payment), receipt(payment)] if rng.random() < 0.2 else []
    if rng.random() < 0.95:
        story.append(verdict(rng, payment))
    for number in range(rng.choice([0, 0, 1, 2])):
        name = f"R{number}{payment.name}"
        if rng.random() < 0.8:
            story.append(give_back(rng, payment, name))
        question = payment.original(name, RETURN, name) + payees_agents(rng, payment, named=True)
        story.append(Message("ask about return", payment.payee, payment, status_request(question), name))
    return [*story, ask(payment, payment.name)]


def loosely_named(rng: Random, payment: Payment) -> str:
    if payment.uetr and rng.random() < 0.5:
        return payment.original("ANOTHER-HOP", "MT103")
    return payment.original(payment.name)


def payees_agents(rng: Random, payment: Payment, named: bool = False) -> str:
    ends = tag("OrgnlTxRef", agent("DbtrAgt", payment.debtors_agent))
    if named or rng.random() < 0.5:
        return agent("InstgAgt", payment.payee) + agent("InstdAgt", payment.payer) + ends
    return ends


def pay(payment: Payment) -> Message:
    return Message("pay", payment.payer, payment, payment.xml())


def status_report(body: str) -> str:
    return document("pacs.002.001.10", "FIToFIPmtStsRpt", header("V") + tag("TxInfAndSts", body))


def status_request(body: str) -> str:
    return document("pacs.028.001.03", "FIToFIPmtStsReq", header("Q") + tag("TxInf", body))


def verdict(rng: Random, payment: Payment) -> Message:
    act, status = ("accept", "ACCP") if rng.random() < 0.8 else ("reject", "RJCT")
    body = loosely_named(rng, payment) + tag("TxSts", status) + payees_agents(rng, payment)
    return Message(act, payment.payee, payment, status_report(body))


def receipt(payment: Payment) -> Message:
    body = (
        payment.original(f"C{payment.name}", RECALL) + tag("TxSts", "ACTC") + agent("InstdAgt", payment.payer)
    )
    return Message("receipt", payment.payee, payment, status_report(body))


def ask(payment: Payment, message_id: str | None) -> Message:
    return Message("ask", payment.payer, payment, status_request(payment.original(message_id)))


def give_back(rng: Random, payment: Payment, name: str) -> Message:
    units = rng.randint(1, payment.units // 2)
    body = tag("RtrId", name) + loosely_named(rng, payment) + money("RtrdIntrBkSttlmAmt", units)
    xml = document(RETURN, "PmtRtr", header(name, ONE) + tag("TxInf", body + payees_agents(rng, payment)))
    return Message("return", payment.payee, payment, xml, name, units)


def recall(payment: Payment) -> Message:
    banks = tag("Assgnr", agent("Agt", payment.payer)) + tag("Assgne", agent("Agt", payment.payee))
    body = tag("Assgnmt", tag("Id", f"C{payment.name}") + banks + CREATED)
    body += tag("Undrlyg", tag("TxInf", payment.original(payment.name)))
    return Message("recall", payment.payer, payment, document(RECALL, "FIToFIPmtCxlReq", body))
