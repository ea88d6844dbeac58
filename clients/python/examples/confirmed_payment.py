"""A confirmed payment with a fee, a return, and both banks' day, on a lab.

    python confirmed_payment.py LAB_DIRECTORY HOST:PORT...

Member 7 has account 12 with 1,000 and a quota, member 8 has account 34, and fees go to account 90.
"""

import asyncio
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

from meridian import FIRST_CONTACT, Client, HoldSide, Leg, Payment, Transfer, new_id


def connect(lab: Path, member: int) -> Client:
    cert, key = lab / f"members/{member}.pem", lab / f"members/{member}.key"
    return Client(
        home=sys.argv[2:], other=[], ca=lab / "ca.pem", cert=cert, key=key, ledger=FIRST_CONTACT, timeout=60
    )


def transfer(amount: int) -> Transfer:
    return Transfer(id=new_id(), debit=12, credit=34, amount=amount)


def show(*outcomes: object) -> None:
    print(*(type(outcome).__name__ for outcome in outcomes))


async def main(payer: Client, payee: Client) -> None:
    now, day = datetime.now(UTC), timedelta(days=1)
    fee = Leg(credit=90, amount=5)
    hold = Payment(
        transfer=transfer(100), reference="INV 7", hold_seconds=600, linked=(fee,), deadline=now + day
    )
    show(await payer.pay(hold))
    print("available", (await payer.account(12)).available)

    notice = (await anext(it async for it in payee.feed(8, follow=True) if it.notices)).notices[0]
    print(notice.event.name, notice.reference, notice.total)
    id = notice.transfer.id
    listed = [it async for it in payer.holds(7)] + [it async for it in payee.holds(8, HoldSide.PAYEE)]
    print(*(f"open {it.account} {it.amount}" for it in listed if it.transfer == id))
    opened = await payer.look_up(id)
    assert opened is not None
    print(*(step.kind.name for step in opened.steps))
    show(await payee.post(id), await payee.void(id))
    show(await payee.return_transfer(id, return_id=new_id(), amount=30, code="AM09"))
    decision = await payer.look_up(id)
    assert decision is not None
    print(*(f"{step.kind.name} {step.amount}" for step in decision.steps), decision.returned)

    holds = [Payment(transfer=transfer(amount), hold_seconds=600) for amount in (10, 20, 5000)]
    show(*await payer.pay_batch(holds, ordered=True))
    show(await payee.void(holds[0].transfer.id, "AC04"), await payee.post(holds[1].transfer.id, 15))

    async for page in payee.statement(34, start=now - day, end=now + day):
        print(*(f"{it.amount} {it.step} {it.reference}{it.code};" for it in page.postings))
    async for declines in payer.declines(7, start=now - day, end=now + day):
        print(*(f"{it.total} {it.reason.name}" for it in declines.declines))
    await payer.open_account(7, 13)
    ledger = await payer.learn_ledger()
    revision = await payer.block_account(7, 13, revision=0)
    print("revision", await payer.unblock_account(7, 13, revision=revision, ledger=ledger))
    print("accounts", *sorted([it.number async for page in payer.accounts(7) for it in page.accounts]))
    print("position", (await payer.position(7)).balance)
    async for cutoff in payer.cutoffs():
        totals = cutoff.positions[7].totals
        assert totals is not None
        print("cutoff", cutoff.number, totals.issued)


async def run(lab: Path) -> None:
    async with connect(lab, 7) as payer, connect(lab, 8) as payee:
        await main(payer, payee)


if __name__ == "__main__":
    asyncio.run(run(Path(sys.argv[1])))
