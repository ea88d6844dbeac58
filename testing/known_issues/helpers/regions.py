"""Steps on a lab, object stores that fill, and two regions of installed machines."""

import contextlib
import json
import os
import random
import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from helpers.lab import Lab, not_reached, transfer, until
from helpers.machines import Region
from helpers.mixed_load import Link


def say(*words: object) -> None:
    print(time.strftime("%T"), *words, flush=True)


def must(lab: Lab, *words: object, **more: Any) -> Any:
    done = lab.run(*words, "--json", **more)
    if done.returncode:
        raise RuntimeError(f"{words}: {done.stdout} {done.stderr}")
    return json.loads(done.stdout)


def show(lab: Lab, *words: object, **more: Any) -> int:
    done = lab.run(*words, **more)
    say("$", *words, "->", done.returncode, "\n" + (done.stderr + done.stdout).strip()[-1800:])
    return int(done.returncode)


def await_normal(lab: Lab, seconds: int = 120) -> None:
    """A busy machine makes a sound ledger `degraded`, so this asks only that both sites serve, and every node is ready."""

    def is_whole() -> bool:
        status = lab.status()
        return (
            status.get("mode") in ("normal", "degraded")
            and not status["grant"]
            and all(node["ready"] for node in status["nodes"])
        )

    if not until(is_whole, seconds, 0.5):
        not_reached("the ledger is not normal: " + lab.run("status").stdout)


def objects(lab: Lab, store: str) -> list[Path]:
    return sorted(
        it for it in (lab.dir / "object-stores" / f"{store}.objects").glob("v1/*/*/*/*") if "#" not in it.name
    )


def fill_stores(lab: Lab, count: int = 1) -> None:
    """Member 1 pays from account 1 to account 2, until this many segments have left every disk."""
    link, leg = Link(lab), {"debit": "1", "credit": "2", "amount": "1"}
    folders = [lab.dir / node["data"] / "archive" for node in lab.file["nodes"] if node["site"] != "witness"]
    deadline = time.monotonic() + 240
    while len(objects(lab, "b")) < count or not all(any(it.glob("*/watermark")) for it in folders):
        if time.monotonic() > deadline:
            not_reached("no segment has left the disks")
        link.call(
            1,
            "POST",
            "/v1/transfers/batch",
            {"transfers": [transfer(1, 2, 1, reference="R" * 35, linked=[leg] * 3) for _ in range(1000)]},
        )


@contextlib.contextmanager
def two_regions(
    accounts: list[tuple[int, int, int, int]], **settings: Any
) -> Iterator[tuple[Region, Region]]:
    """A ledger and its standby, on machines that are installed from bundles and reached by --shell."""
    root, network = (
        Path(tempfile.mkdtemp(prefix="meridian-")),
        f"127.{os.environ.get('MERIDIAN_LAB_NETWORK', 231)}",
    )
    number = random.randint(1, 120)
    near, distant = (
        Region(root, "prod", "near", f"{network}.{number}"),
        Region(root, "far-files", "far", f"{network}.{number + 120}"),
    )
    try:
        near.create(accounts, **settings)
        distant.follow(near)
        yield near, distant
    finally:
        near.systemctl("stop")
        distant.systemctl("stop")
        if not os.environ.get("KEEP_LAB"):
            shutil.rmtree(root, ignore_errors=True)


def pay(lab: Lab, who: int, debit: int, credit: int, amount: int, nodes: Any = None, **terms: Any) -> str:
    answer = Link(lab, nodes).call(who, "POST", "/v1/transfers", transfer(debit, credit, amount, **terms))[1]
    return str(answer.get("reason") or answer.get("outcome"))
