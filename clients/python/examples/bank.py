"""An example of a member bank's program, with five commands.

    join                  stores the ledger ID; run this once, before any other command
    pay FILE.csv          submits transfers (id,debit,credit,amount); safe to run again
    lookup ID             shows a transfer's outcome
    statement ACCOUNT     shows an account's balance and postings
    reconcile MEMBER N    follows the feed until cut-off N, and checks the position

All read MERIDIAN_HOME and MERIDIAN_OTHER (each site's host:port, with commas between), and
MERIDIAN_CA, MERIDIAN_CERT and MERIDIAN_KEY (PEM files). The ledger ID is kept in the file ledger-id, so
they fail if the ledger has been recovered or restored since it was stored.
"""

import asyncio
import csv
import sys
from os import environ, fsync
from pathlib import Path
from uuid import UUID

from meridian import (
    FIRST_CONTACT,
    Client,
    Conflict,
    Declined,
    PaymentOutcome,
    Rejected,
    Settled,
    Transfer,
    Unknown,
)

HEADER = "id,debit,credit,amount"
LEDGER_FILE = Path("ledger-id")  # A real bank keeps the ID in the same database as its books.


def describe(outcome: PaymentOutcome) -> str:
    match outcome:
        case Settled():
            return "settled"
        case Declined(reason):
            return f"declined {reason.name.lower()}"
        case Conflict():
            return "conflict"
        case Rejected(reason):
            return f"rejected {reason}"
        case Unknown(message):
            return f"unknown, so run this again: {message}"
        case _:
            return "a hold"


def read_transfers(path: str) -> list[Transfer]:
    """Reads the whole file first, so that a malformed one pays nothing."""
    text = Path(path).read_text()
    if not text.endswith("\n"):
        sys.exit(f"{path} has no last line end, so it may have been cut off")
    rows = [row for row in csv.reader(text.splitlines(keepends=True), strict=True) if row]
    if rows[:1] != [HEADER.split(",")] or any(len(row) != 4 for row in rows):
        sys.exit(f"{path} must have the header {HEADER}, and four fields in each row")
    return [
        Transfer(id=UUID(id), debit=int(debit), credit=int(credit), amount=int(amount))
        for id, debit, credit, amount in rows[1:]
    ]


async def join(client: Client) -> bool:
    ledger = await client.learn_ledger()
    with LEDGER_FILE.open("x") as file:  # This fails if an ID is stored already.
        print(ledger, file=file, flush=True)
        fsync(file)
    return True


async def pay(client: Client, path: str) -> bool:
    all_final = True
    async for transfer, outcome in client.transfer_all(read_transfers(path)):
        print(transfer.id, describe(outcome))
        all_final &= not isinstance(outcome, Unknown)
    return all_final


async def lookup(client: Client, id: UUID) -> bool:
    if decision := await client.look_up(id):
        transfer = decision.transfer
        print(transfer.debit, transfer.credit, transfer.amount, describe(decision.outcome))
    return decision is not None


async def statement(client: Client, number: int) -> bool:
    print("balance", (await client.account(number)).balance)
    async for page in client.statement(number):
        for posting in page.postings:
            print(posting.transfer, posting.amount, posting.balance)
        if page.opening_balance is not None:
            print("opening", page.opening_balance)
    return True


async def reconcile(client: Client, member: int, number: int) -> bool:
    moved = 0
    async for page in client.feed(member, follow=True):
        for posting in page.postings:
            if posting.cutoff <= number:
                print(posting.transfer, posting.account, posting.counterparty or 0, posting.amount)
                moved += posting.amount
        if page.complete_through >= number:
            break
    while (cutoff := await client.cutoff(number)) is None:
        await asyncio.sleep(0.1)
    position = cutoff.positions[member]
    print("opening", position.opening_balance, "moved", moved, "position", position.balance)
    return position.opening_balance + moved == position.balance


async def main() -> bool:
    async with Client(
        home=environ["MERIDIAN_HOME"].split(","),
        other=environ["MERIDIAN_OTHER"].split(","),
        ca=environ["MERIDIAN_CA"],
        cert=environ["MERIDIAN_CERT"],
        key=environ["MERIDIAN_KEY"],
        timeout=60,
        ledger=FIRST_CONTACT if sys.argv[1:] in ([], ["join"]) else UUID(LEDGER_FILE.read_text().strip()),
    ) as client:
        match sys.argv[1:]:
            case ["join"]:
                return await join(client)
            case ["pay", path]:
                return await pay(client, path)
            case ["lookup", id]:
                return await lookup(client, UUID(id))
            case ["statement", account]:
                return await statement(client, int(account))
            case ["reconcile", member, number]:
                return await reconcile(client, int(member), int(number))
        sys.exit(__doc__)


if __name__ == "__main__":
    sys.exit(0 if asyncio.run(main()) else 1)
