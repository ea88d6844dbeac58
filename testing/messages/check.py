#!/usr/bin/env python3
"""Checks all that the ISO 20022 gateways say against the ledger, under faults and across a restore.

    testing/messages/check.py target/release/meridian

Three banks pay, reject, return and recall. They use IDs twice, pass payments on, and label their messages
loosely. One is behind a line of 10 Mbit/s with a round trip of 280 ms. Relays lose their power, singly and
all at once, and their disks. Gateways are killed. Then a backup from the middle of the run is restored, and
the banks resend most of what they had sent. judge.py has the rules, and plants an error of each kind.

It takes about five minutes, and needs a C compiler. The exit status is 1 if anything is wrong.
"""

import argparse
import itertools
import json
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import judge
import stories
from house import RELAYS, House, until
from record import ACCOUNTS, Books, Message, find

HUBS = 24


def keep_books(house: House, load: Iterator[list[Message]], meanwhile: Callable[[], None]) -> Books:
    """Sends the load while the inboxes are read. Once all has ended, it reads the rest of the record."""
    books, lock, quiet = Books(), threading.Lock(), threading.Event()

    def take() -> list[Message] | None:
        with lock:
            return next(load, None)

    def send() -> None:
        while story := take():
            for message in story:
                code, text, _ = house.call(message.sender, "/iso/messages", message.xml)
                books.answers.append((message, code, text))

    def read_inbox(bank: int) -> None:
        cursor, empty_pages = "", 0
        while empty_pages < 5:
            code, text, _ = house.call(bank, f"/iso/inbox?wait=1&after={cursor}")
            assert code == 200, text
            page = json.loads(text)
            books.inboxes[bank] += page["messages"]
            cursor = page["next"]
            empty_pages = empty_pages + 1 if quiet.is_set() and not page["messages"] else 0

    with ThreadPoolExecutor(HUBS + len(ACCOUNTS)) as pool:
        readers = [pool.submit(read_inbox, bank) for bank in ACCOUNTS]
        senders = [pool.submit(send) for _ in range(HUBS)]
        try:
            meanwhile()
            [it.result() for it in senders]
            accounts = [f"/v1/accounts/{it}" for it in ACCOUNTS.values()]
            until("the holds to end", lambda: all(house.ask(it)["held"] == "0" for it in accounts))
        finally:
            quiet.set()
        [it.result() for it in readers]
    house.operate("cutoff", "take")
    for bank in ACCOUNTS:
        books.statements[bank], books.postings[bank] = list(statements(house, bank)), []
        page = {"next": "", "more": True}
        while page["more"]:
            page = house.ask(f"/v1/members/{bank}/feed?after={page['next']}")
            books.postings[bank] += page["postings"]  # type: ignore[arg-type]
    return books


def statements(house: House, bank: int) -> Iterator[str]:
    """All pages of all cut-offs, oldest first."""
    for cutoff in itertools.count(1):
        pages: list[str] = []
        query: str | None = f"cutoff={cutoff}"
        while query:
            code, text, cursor = house.call(bank, f"/iso/statements/{ACCOUNTS[bank]}?{query}")
            if code == 404:
                return
            assert code == 200, text
            pages.insert(0, text)
            query = cursor and f"cursor={cursor}"
        yield from pages


def run(house: House, seed: int, seconds: int) -> list[str]:
    rng, told, done = Random(seed), list[list[Message]](), threading.Event()

    def draw() -> Iterator[list[Message]]:
        while not done.is_set():
            told.append(stories.draw(Random(f"{seed} {len(told)}"), len(told)))
            yield told[-1]

    def inject_faults() -> None:
        faults: list[Callable[[], object]] = [
            lambda: house.cut_power(rng, [rng.choice(RELAYS)]),
            lambda: house.replace_disk(rng.choice(RELAYS)),
            lambda: house.cut_power(rng, RELAYS),
            lambda: (house.lab("kill", "gateways"), house.lab("start", "gateways")),
            lambda: house.operate("cutoff", "take"),
        ]
        try:
            for is_first_half in (True, False):
                for fault in rng.sample(faults, len(faults)):
                    time.sleep(seconds / 2 / len(faults))
                    fault()
                if is_first_half:
                    house.operate("backup", "take", "--to", house.folder / "backups")
        finally:
            done.set()

    def judged(ledgers: list[Books]) -> list[str]:
        books = ledgers[-1]
        ids = {message.about.id for story in told for message in story}
        ids |= {it["transfer"] for postings in books.postings.values() for it in postings}
        books.lookups = {id: found for id in ids if (found := house.ask(f"/v1/transfers/{id}"))}
        outcomes = Counter(
            f"{it.act}: {find(text, 'TxSts') if code == 200 else code}" for it, code, text in books.answers
        )
        items = sum(map(len, books.inboxes.values()))
        print(f"{len(books.lookups)} payments, {items} items in inboxes, {dict(sorted(outcomes.items()))}")
        return judge.violations(ledgers)

    first = keep_books(house, draw(), inject_faults)
    wrong = judged([first])
    house.restore(house.folder / "backups")
    # Some returns are given up, so that the later ones get other numbers.
    resent = ([it for it in story if it.act != "return" or rng.random() < 0.7] for story in told)
    second = keep_books(house, (story for story in resent if rng.random() < 0.8), lambda: None)
    wrong += judged([first, second])
    return wrong or [f"the judge missed {it}" for it in judge.unnoticed_plants([first, second])]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("--seconds", type=int, default=60, help="how long new payments begin, faults aside")
    parser.add_argument("--seed", type=int, default=Random().randrange(10**6))
    options = parser.parse_args()
    print(f"seed {options.seed}")
    with tempfile.TemporaryDirectory() as folder:
        house = House(str(options.program.resolve()), Path(folder).resolve())
        try:
            house.up()
            wrong = run(house, options.seed, options.seconds)
        finally:
            house.down()
    for rule, count in Counter(it.split(":")[0] for it in wrong).items():
        print(
            f"{count} of {rule}, such as", *[it[:900] for it in wrong if it.startswith(rule)][:5], sep="\n  "
        )
    print("something is wrong" if wrong else "all is right, and every planted error was caught")
    sys.exit(bool(wrong))


main()
