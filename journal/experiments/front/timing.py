#!/usr/bin/env python3
"""Times the Python client and the command line against the lab in the current directory."""

import asyncio
import json
import statistics
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from meridian import FIRST_CONTACT, Client, Settled, Transfer, new_id


def rows(count: int) -> list[Transfer]:
    return [
        Transfer(id=new_id(), debit=1 + it % 20_000 * 8, credit=2 + it % 19_999 * 8, amount=5)
        for it in range(count)
    ]


async def report(
    name: str, count: int, rounds: int, send: Callable[[list[Transfer]], Awaitable[None]]
) -> None:
    walls, cpus = [], []
    for transfers in [rows(count) for _ in range(rounds)]:
        wall, cpu = time.perf_counter(), time.process_time()
        await send(transfers)
        walls.append(time.perf_counter() - wall)
        cpus.append(time.process_time() - cpu)
    print(
        f"{name} {statistics.median(walls) * 1e3:.1f} ms {statistics.median(cpus) / count * 1e6:.0f} us;",
        end=" ",
    )


async def library() -> None:
    lab = json.loads(Path("lab.json").read_text())
    home, other = ([it["api"] for it in lab["nodes"] if it["site"] == site] for site in "ab")
    async with Client(
        home=home, other=other, ca=lab["ca"], ledger=FIRST_CONTACT, **lab["members"]["1"]
    ) as client:

        async def single(transfers: list[Transfer]) -> None:
            assert isinstance(await client.transfer(transfers[0]), Settled)

        async def balance(transfers: list[Transfer]) -> None:
            await client.account(1)

        async def batch(transfers: list[Transfer]) -> None:
            assert all(isinstance(it, Settled) for it in await client.transfer_batch(transfers))

        async def many(transfers: list[Transfer]) -> None:
            async for _, outcome in client.transfer_all(transfers):
                assert isinstance(outcome, Settled)

        await report("\npython: single", 1, 100, single)
        await report("balance", 1, 100, balance)
        for count, rounds in [(10, 50), (1_000, 20), (100_000, 1)]:
            await report(f"batch{count}", count, rounds, batch)
        await report("singles20000", 20_000, 1, many)


def command_line(program: str) -> None:
    def run(*words: str) -> float:
        began = time.perf_counter()
        subprocess.run(
            [program, *words, "--cluster", "lab.json", "--member", "1"], check=True, capture_output=True
        )
        return (time.perf_counter() - began) * 1e3

    def batch(count: int) -> float:
        lines = (f"{it.id},{it.debit},{it.credit},{it.amount}\n" for it in rows(count))
        Path("batch.csv").write_text("id,debit,credit,amount\n" + "".join(lines))
        return run("batch", "batch.csv")

    pay = ("transfer", "--debit", "1", "--credit", "2", "--amount", "5", "--id")
    print(f"\ncli: single {statistics.median(run(*pay, str(new_id())) for _ in range(15)):.1f} ms;", end=" ")
    print(f"balance {statistics.median(run('balance', '1') for _ in range(15)):.1f} ms;", end=" ")
    for count, rounds in [(10, 9), (1_000, 9), (100_000, 1)]:
        print(f"batch{count} {statistics.median(batch(count) for _ in range(rounds)):.1f} ms;", end=" ")
    print()


asyncio.run(library())
command_line(sys.argv[1])
