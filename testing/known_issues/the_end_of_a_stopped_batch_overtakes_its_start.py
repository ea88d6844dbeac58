"""The clients call the end of a stopped ordered batch `Unknown`, and its start `Rejected`. The advised
resend then overtakes.

An ordered batch has 1,200 rows. The first debits an account that is not open yet, so the batch must
stop there. The others debit an account with funds for 999 of them. The program does as the clients'
documents say: it sends the `Unknown` rows again, in order. The client looks the rows after the first
1,000 up, and those lookups time out. Here that is because the member is limited to 100 reads a second,
and has a timeout of 2 s. With --outage it has the default timeout, and the cluster is frozen for 12 s
while the limit draws the lookups out.
The bug: rows from 1,001 on settle, while the 1,000 before them have not started. Right: none does.
With --control there is no limit and no freeze. --java uses the Java client (JAVA_CLASSPATH). Run it
with a Python that has the client.

Needs: python-client
"""

import asyncio
import collections
import os
import subprocess
import sys
import uuid
from pathlib import Path

from helpers.lab import CONTROL, Lab, bug, not_reached, right

import meridian as m

OUTAGE = "--outage" in sys.argv
TIMEOUT, PREFIX = 10 if OUTAGE else 2, 0x1234
ROWS = [
    m.Transfer(id=uuid.UUID(int=PREFIX << 64 | at), debit=12 if at else 99, credit=34, amount=1)
    for at in range(1200)
]


def must(*words: object) -> None:
    if (done := lab.run(*words)).returncode:
        not_reached(f"{words}: {done.stderr}")


def connect() -> m.Client:
    home, other = ([it["api"] for it in lab.file["nodes"] if it["site"] == site] for site in "ab")
    files = {"ca": lab.dir / "ca.pem", "cert": lab.dir / "members/7.pem", "key": lab.dir / "members/7.key"}
    return m.Client(home=home, other=other, ledger=m.FIRST_CONTACT, timeout=60, **files)


def count(outcomes: list[m.Outcome]) -> dict[str, int]:
    return dict(collections.Counter(getattr(it, "reason", None) or type(it).__name__ for it in outcomes))


async def freeze() -> None:
    await asyncio.sleep(2)
    await asyncio.to_thread(lab.do, "pause", "all")
    await asyncio.sleep(12)
    await asyncio.to_thread(lab.do, "resume", "all")


async def send_and_resend() -> None:
    async with connect() as client, asyncio.TaskGroup() as tasks:
        await client.learn_ledger()
        if OUTAGE and not CONTROL:
            tasks.create_task(freeze())
        rows = ROWS
        for _ in range(10):
            outcomes = await client.with_timeout(TIMEOUT).transfer_batch(rows, ordered=True)
            print(f"{len(rows)} rows:", count(outcomes))
            if not (rows := [row for row, it in zip(rows, outcomes) if isinstance(it, m.Unknown)]):
                break


async def finish() -> None:
    async with connect() as client:
        outcomes = await client.transfer_batch(ROWS, ordered=True)
        print(
            "once the account is open, rows 1 to 1,000:",
            count(outcomes[:1000]),
            "and the rest:",
            count(outcomes[1000:]),
        )


with Lab([(12, 7, 999, 0), (34, 8, 0, 0)]) as lab:
    if not CONTROL:
        must("limits", "set", 7, "--reads", 100)
    if "--java" in sys.argv:
        words = [
            Path(__file__).parent / "helpers" / "Ordered.java",
            lab.dir,
            lab.node("a1")["api"],
            TIMEOUT,
            PREFIX,
        ]
        subprocess.run(
            ["java", "-cp", os.environ["JAVA_CLASSPATH"], *map(str, words)], timeout=200, check=True
        )
    else:
        asyncio.run(send_and_resend())
    early = int(lab.final(8, "GET", "/v1/accounts/34")[1]["balance"])
    must("limits", "clear", 7)
    must("accounts", "open", 99, "--owner", 7, "--balance", 1)
    asyncio.run(finish())

if early:
    bug(f"{early} rows at the end of a stopped batch settled before its first 1,000")
right("no row of the stopped batch settled before its first")
