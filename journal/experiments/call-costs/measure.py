"""Measures what each call costs the threads that payments share, on a ledger of any size.

    MERIDIAN=target/release/meridian python journal/experiments/call-costs/measure.py SCALE [WORD]

SCALE 1 has 140 members, and the largest has 50,000 accounts, 25,000 open holds and 1,000 blocks. WORD chooses
calls by name. One client repeats each call for two seconds. The figures are a thread's CPU time for one call,
less what an idle ledger takes, so other work on the machine changes them little.
"""

import http.client
import itertools
import json
import sys
import time
import uuid
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "testing/known_issues"))
from helpers.lab import Lab, transfer  # type: ignore[import-not-found]

SCALE, WORD = int(sys.argv[1]), "".join(sys.argv[2:])
MEMBERS, LARGE = 140 * SCALE, range(1_000_000, 1_000_000 + 50_000 * SCALE)
ACCOUNTS = [(it, it, 10**12, 0) for it in range(1, MEMBERS + 1)] + [(it, 1, 10**9, 0) for it in LARGE]
Request = tuple[int | str, str, str, Any]
numbers = itertools.count()


class Client:
    def __init__(self, lab: Lab, who: int | str) -> None:
        self.link = http.client.HTTPSConnection(lab.node("a2")["api"], context=lab.tls(who), timeout=60)

    def send(self, method: str, path: str, body: Any) -> tuple[int, bytes]:
        self.link.request(method, path, body and json.dumps(body), {"content-type": "application/json"})
        reply = self.link.getresponse()
        return reply.status, reply.read()


def threads(lab: Lab) -> Counter[str]:
    """Microseconds of CPU. Execution may run on the main thread, so those two count together."""
    times: Counter[str] = Counter()
    for name in ("a2", "b3"):
        pid = lab.node(name)["pid"]
        for task in Path(f"/proc/{pid}/task").iterdir():
            thread = (task / "comm").read_text().strip()
            kind = (
                "core"
                if task.name == str(pid) or thread.startswith("exec")
                else "api"
                if thread.startswith("api")
                else "rest"
            )
            times[f"{name} {kind}"] += int((task / "schedstat").read_text().split()[0]) // 1000
    return times


def batch(count: int = 1000, ordered: bool = False, debit: int | None = 1, **terms: Any) -> Request:
    rows = [
        transfer(debit or LARGE[next(numbers) % len(LARGE)], 2 + it % 100, 1, **terms) for it in range(count)
    ]
    return 1, "POST", "/v1/transfers/batch", {"transfers": rows, "ordered": ordered}


def change(action: str, **fields: Any) -> Request:
    return "operator", "POST", "/v1/changes", {"id": str(uuid.uuid4()), "action": action, **fields}


def block() -> Request:
    return 1, "POST", f"/v1/members/1/accounts/{LARGE[-1 - next(blocks)]}/block", {"block_revision": 0}


def fill(lab: Lab, count: int, make: Callable[[], Request], clients: int) -> None:
    def some(_number: int) -> None:
        requests = [make() for _ in range(count // clients)]
        client = Client(lab, requests[0][0])
        for _, *request in requests:
            while (reply := client.send(*request))[0] in (429, 503) or b'"retry"' in reply[1]:
                time.sleep(0.05)

    with ThreadPoolExecutor(clients) as pool:
        list(pool.map(some, range(clients)))


def get(who: int | str, path: str) -> Callable[[], Request]:
    return lambda: (who, "GET", path, None)


blocks = itertools.count()
LEGS = [{"debit": "1", "credit": str(it), "amount": "1"} for it in (3, 4, 5)]
CALLS: dict[str, Callable[[], Request]] = {
    "transfer": lambda: (1, "POST", "/v1/transfers", transfer(1, 2, 1)),
    "batch of 1,000": batch,
    "ordered batch, one account": lambda: batch(ordered=True),
    "ordered batch, 1,000 accounts": lambda: batch(ordered=True, debit=None),
    "batch with three fees each": lambda: batch(linked=LEGS),
    "ordered batch with three fees each": lambda: batch(ordered=True, linked=LEGS),
    "ordered batch of holds": lambda: batch(ordered=True, hold_seconds=1),
    "balance": get(1, "/v1/accounts/1"),
    "unknown ID": lambda: (1, "GET", f"/v1/transfers/{uuid.uuid4()}", None),
    "statement": get(1, "/v1/accounts/1/statement?limit=1000"),
    "old feed": get(1, "/v1/members/1/feed?limit=1000"),
    "declines": get(1, "/v1/members/1/declines?limit=1000"),
    "payer's holds": get(1, "/v1/members/1/holds?limit=1000&side=payer"),
    "payee's holds": get(2, "/v1/members/2/holds?limit=1000&side=payee"),
    "no holds": get(139, "/v1/members/139/holds?limit=1000&side=payee"),
    "accounts": get(1, "/v1/members/1/accounts?limit=1000"),
    "position": get(1, "/v1/members/1/position"),
    "open own account": lambda: (
        1,
        "POST",
        "/v1/members/1/accounts",
        {"account": str(10**9 + next(numbers))},
    ),
    "block": block,
    "a member's cut-offs": get(1, "/v1/cutoffs?limit=100"),
    "a member's cut-off": get(1, "/v1/cutoffs/1"),
    "a member's status": get(1, "/v1/status"),
    "a member's metrics": get(1, "/metrics"),
    "a member's list of members": get(1, "/v1/members"),
    "members": get("operator", "/v1/members"),
    "cut-offs": get("operator", "/v1/cutoffs?limit=100"),
    "take a cut-off": lambda: ("operator", "POST", "/v1/cutoffs", {"id": str(uuid.uuid4())}),
    "audit log": get("operator", "/v1/audit?limit=1000"),
    "set a limit": lambda: change("set_limit", account="3", overdraft_limit=str(next(numbers))),
    "suspend": lambda: change(("suspend", "reinstate")[next(numbers) % 2], member=1),
    "console": get("operator", "/console/views"),
}

with Lab(ACCOUNTS) as lab:
    fill(lab, 25 * SCALE, lambda: batch(debit=None, hold_seconds=3600), 5)
    fill(lab, 1000 * SCALE, block, 20)
    fill(lab, 5 * SCALE, CALLS["take a cut-off"], 1)
    time.sleep(3)
    before = threads(lab)
    time.sleep(3)
    idle = threads(lab) - before
    kinds = ["a2 core", "a2 api", "a2 rest", "b3 core"]
    print("| Call | Calls |", " | ".join(kinds), "| Last status |")
    for name, make in CALLS.items():
        if WORD in name:
            client, count = Client(lab, make()[0]), 0
            before, began = threads(lab), time.monotonic()
            while time.monotonic() < began + 2:
                (status, body), count = client.send(*make()[1:]), count + 1
            used, share = threads(lab) - before, (time.monotonic() - began) / 3
            costs = (f"{(used[it] - idle[it] * share) / count:,.0f}" for it in kinds)
            print(
                f"| {name} | {count} |",
                " | ".join(costs),
                "|",
                status,
                body[:150] if status != 200 else len(body),
                flush=True,
            )
            time.sleep(1.5 * ("holds" in name))
