"""Races debits at members' caps on a lab while it fails, and checks the record against P2, P14 and P15.

usage: race.py MERIDIAN LAB SECONDS SEED [FAULT,...]     (the lab has accounts.csv of `race.py accounts`)
"""

import http.client
import json
import random
import ssl
import subprocess
import sys
import threading
import time
import uuid
from collections import Counter
from datetime import datetime
from pathlib import Path
from typing import Any

MEMBERS = [
    1,
    2,
    3,
    4,
    5,
]  # 1 and 2 keep one cap; 3's changes; 4's too, and it is stopped and resumed; 5 has none
ACCOUNTS = {m: [m * 100 + i for i in range(10)] for m in MEMBERS}
if sys.argv[1] == "accounts":
    print("account,member,opening_balance,overdraft_limit")
    for m in MEMBERS:
        for a in ACCOUNTS[m]:  # the last two are poor, so that funds and the cap run out together
            print(f"{a},{m},{300 if a % 100 > 7 else 10**9},0")
    sys.exit()
BIN, LAB, SECONDS, SEED = sys.argv[1], sys.argv[2], float(sys.argv[3]), int(sys.argv[4])
FAULTS = sys.argv[5].split(",") if len(sys.argv) > 5 else []
NODES = [n for n in json.loads(Path(LAB, "lab.json").read_text())["nodes"] if n["site"] != "witness"]
INF, now, local, ledger = float("inf"), time.time, threading.local(), [""]
record: list[dict] = []
problems: list[tuple] = []
holds: list[dict] = []
paid: list[dict] = []
stop = threading.Event()


def context(name: str) -> ssl.SSLContext:
    c = ssl.create_default_context(cafile=f"{LAB}/ca.pem")
    c.load_cert_chain(f"{LAB}/{name}.pem", f"{LAB}/{name}.key")
    return c


TLS = {0: context("operator/operator"), **{m: context(f"members/{m}") for m in MEMBERS}}


def call(who: int, path: str, body: dict | None = None) -> dict:
    pool = local.__dict__.setdefault("pool", {})
    while True:
        api = random.choice(NODES)["api"]
        try:
            c = pool.get((who, api)) or pool.setdefault(
                (who, api), http.client.HTTPSConnection(api, context=TLS[who], timeout=3)
            )
            c.request(
                "GET" if body is None else "POST",
                path,
                body if body is None else json.dumps(body),
                {"Content-Type": "application/json", **({"Meridian-Ledger": ledger[0]} if ledger[0] else {})},
            )
            r = c.getresponse()
            answer = json.loads(r.read())
            if (
                r.status < 500
                and r.status != 429
                and all(x["outcome"] != "retry" for x in answer.get("results", []))
            ):
                ledger[0] = ledger[0] or r.getheader("meridian-ledger")
                return answer
        except (OSError, http.client.HTTPException, ValueError):
            pool.pop((who, api)).close()
        time.sleep(0.1)


def new_id() -> str:
    return str(uuid.UUID(int=int(now() * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


def do(kind: str, who: int, path: str, body: dict, **more: Any) -> dict:
    op = dict(kind=kind, who=who, path=path, body=body, sent=now(), **more)
    op["answer"] = call(who, path, body)
    op["at"] = now()
    record.append(op)
    return op


def change(action: str, **fields: Any) -> dict:
    return do(action, 0, "/v1/changes", dict(id=new_id(), action=action, **fields))


def owner(account: Any) -> int:
    return int(account) // 100


def legs(t: dict) -> list[dict]:
    return [t, *t.get("linked", [])]


def payment(r: random.Random, m: int) -> dict:
    debit = r.choice(ACCOUNTS[m])

    def leg() -> dict:
        to = (
            m
            if r.random() < 0.08
            else r.choice(MEMBERS)
            if r.random() < 0.1
            else 5
            if m != 5
            else r.choice(MEMBERS)
        )
        return dict(
            debit=str(debit),
            credit=str(r.choice([a for a in ACCOUNTS[to] if a != debit])),
            amount=str(r.choice([r.randint(1, 20), r.randint(1, 200)])),
        )

    t = dict(leg(), id=new_id())
    if r.random() < 0.2:
        t["linked"] = [leg() for _ in range(r.randint(1, 3))]
    if r.random() < 0.25:
        t["hold_seconds"] = r.choice([1, 2, 600])
    return t


def follow(op: dict) -> None:
    if op["answer"]["outcome"] == "held":
        holds.append(op)
    if op["answer"]["outcome"] == "settled":
        paid.append(op["body"])


def end(r: random.Random, hold: dict) -> None:
    t = hold["body"]
    x = r.random()
    body = {"amount": str(r.randint(1, int(t["amount"])))} if x < 0.4 and "linked" not in t else {}
    do("end", owner(t["credit"]), f"/v1/transfers/{t['id']}/{'post' if x < 0.7 else 'void'}", body, hold=hold)


def bank(seed: int) -> None:
    r = random.Random(seed)
    while not stop.wait(0.4 - now() % 0.4):  # all threads fire together, mostly for one member
        tick = int(now() / 0.4)
        m = MEMBERS[tick % 4] if tick % 3 or r.random() < 0.6 else r.choice(MEMBERS)
        x = r.uniform(0.2 if tick % 3 else 0, 1)
        try:
            if x < 0.2:
                [end(r, holds.pop(r.randrange(len(holds)))) for _ in range(6) if holds]
            elif x < 0.3 and (mine := [t for t in paid[-400:] if owner(t["credit"]) == m]):
                t = r.choice(mine)
                paid.remove(t)
                do(
                    "return",
                    m,
                    f"/v1/transfers/{t['id']}/returns",
                    dict(return_id=new_id(), amount=str(r.randint(1, int(t["amount"])))),
                    of=t,
                )
            elif x < 0.5:
                batch: dict = dict(
                    ordered=r.random() < 0.7, transfers=[payment(r, m) for _ in range(r.randint(2, 8))]
                )
                caller = m
                if x < 0.35:  # an operator's, in which the member pays on what it has just been paid
                    caller, to = 0, str(r.choice(ACCOUNTS[m][:8]))
                    if m != 5:
                        batch["transfers"].insert(
                            r.randrange(2),
                            dict(
                                id=new_id(),
                                debit=str(r.choice(ACCOUNTS[r.choice([5, 5, m % 4 + 1])])),
                                credit=to,
                                amount=str(r.randint(1, 200)),
                            ),
                        )
                sent = now()
                results = call(caller, "/v1/transfers/batch", batch)["results"]
                at = now()
                for i, (t, a) in enumerate(zip(batch["transfers"], results, strict=True)):
                    op = dict(
                        kind="pay",
                        who=owner(t["debit"]),
                        path="/v1/transfers",
                        body=t,
                        sent=sent,
                        at=at,
                        answer=a,
                        batch=batch["ordered"] and batch["transfers"][0]["id"],
                        place=i,
                    )
                    record.append(op)
                    follow(op)
            else:
                follow(do("pay", m, "/v1/transfers", payment(r, m)))
        except (IndexError, ValueError):
            pass  # another thread took it


def treasurer(m: int) -> None:
    r = random.Random(SEED * 10 + m)
    while not stop.wait(r.uniform(0.3, 1.5)):
        p = call(0, f"/v1/members/{m}/position")
        x = r.random()
        if m < 3 and int(p["headroom"]) < 0:
            problems.append(("a position below zero", p))
        if m < 3 or x < 0.3:
            change("fund", account=str(r.choice(ACCOUNTS[m])), amount=str(r.randint(1, 2500)))
        elif x < 0.4:
            change("withdraw", account=str(r.choice(ACCOUNTS[m])), amount=str(r.randint(1, 500)))
        elif x < 0.45:
            change("clear_cap", member=m)
        elif x < 0.8 or m == 3:
            change("set_cap", member=m, cap=str(max(0, int(p["net_debit"]) + r.randint(-300, 2500))))
        else:
            change("stop_debits", member=m)
            stop.wait(r.uniform(0, 2))
            change("resume_debits", member=m)


def watcher() -> None:
    while not stop.wait(0.1):
        ms = call(0, "/v1/members")["members"]
        problems.extend(
            ("a position below zero", p) for p in ms if p["member"] < 3 and int(p["headroom"]) < 0
        )


def run(*words: str) -> None:
    p = subprocess.run(
        [BIN, *words, *(["--dir", LAB] if words[0] == "lab" else ["--cluster", f"{LAB}/lab.json"])],
        capture_output=True,
        text=True,
    )
    print(
        time.strftime("%T"),
        len(record),
        *words,
        "->",
        p.returncode,
        (p.stdout + p.stderr)[-400:] if p.returncode or words[0] == "verify" else "",
        flush=True,
    )


def inject(fault: str, r: random.Random) -> None:
    node, site = r.choice(NODES)["name"], r.choice("ab")
    if fault == "backup":
        return run("backup", "take", "--to", f"{LAB}-backups")
    if fault == "cutoff":
        return run("cutoff", "take")
    begin, undo = {
        "node": (["kill", node], ["start", node]),
        "site": (["kill", site], ["start", site]),
        "all": (["kill", "all"], ["start", "all"]),
        "cut": (["cut", "a:b"], ["heal"]),
        "wipe": (["wipe", node], ["start", node]),
        "pause": (["pause", node], ["resume", node]),
    }[fault]
    run("lab", *begin)
    time.sleep(r.uniform(2, 5))
    run("lab", *undo)


def effects(op: dict) -> Counter:
    """How much the operation would add to each member's net debit."""
    e: Counter = Counter()
    k, b = op["kind"], op["body"]

    def move(debit: Any, credit: Any, amount: Any) -> None:
        e[owner(debit)] += int(amount)
        e[owner(credit)] -= int(amount)

    if k == "pay":
        for leg in legs(b):
            move(leg["debit"], 0 if "hold_seconds" in b else leg["credit"], leg["amount"])
    if k == "return":
        move(op["of"]["credit"], op["of"]["debit"], b["amount"])
    if k == "fund":
        move(0, b["account"], b["amount"])
    if k == "withdraw":
        move(b["account"], 0, b["amount"])
    if k == "end":
        for leg in legs(op["hold"]["body"]):
            move(0, leg["debit"], leg["amount"])
            if op["answer"]["outcome"] == "settled":
                move(leg["debit"], leg["credit"], b.get("amount", leg["amount"]))
    return e


def check(start: dict) -> None:
    tight: Counter = Counter()
    for op in record:
        op["e"] = effects(op)
        op["ok"] = op["answer"].get("outcome") in ("settled", "held", "done", "voided", "expired")
        if op["answer"].get("outcome") == "expired":
            op["sent"] = min(
                op["sent"], datetime.fromisoformat(op["hold"]["answer"]["expires"]).timestamp() - 0.3
            )

    def possible(settings: list, sent: float, at: float) -> list:
        return [
            v
            for (o, v), (n, _) in zip(settings, [*settings[1:], ({"at": INF}, 0)], strict=True)
            if o["sent"] < at and n["at"] > sent
        ]

    def ordered(a: dict, b: dict) -> bool:
        return a["at"] < b["sent"] or (
            bool(a.get("batch")) and a["batch"] == b.get("batch") and a["place"] < b["place"]
        )

    for m in MEMBERS:
        first = {"sent": 0, "at": 0}
        mine = [o for o in record if o["body"].get("member") == m]
        caps = [(first, INF)] + [
            (o, float(o["body"].get("cap", INF))) for o in mine if o["kind"].endswith("_cap")
        ]
        stops = [(first, False)] + [
            (o, o["kind"] == "stop_debits") for o in mine if o["kind"].endswith("_debits")
        ]
        moves = [(o, o["e"][m]) for o in record if o["ok"] and o["e"][m]]
        grants = [o for o, e in moves if e > 0 and o["kind"] != "withdraw"]
        for op in (o for o in record if o["who"] == m and o["kind"] in ("pay", "return")):
            reason, need, stopped = op["answer"]["reason"], op["e"][m], possible(stops, op["sent"], op["at"])
            if (op["ok"] and all(stopped)) or (reason == "debits_stopped" and not any(stopped)):
                problems.append(("P15", op))
            if reason == "cap_exceeded":
                most = start[m] + sum(
                    e for o, e in moves if (not ordered(op, o) if e > 0 else ordered(o, op))
                )
                room = min(possible(caps, op["sent"], op["at"])) - most
                tight["declines judged", room >= 0] += 1
                if need <= room or need == 0:
                    problems.append(("needless decline", room, op))
            if (
                op["ok"] and need > 0
            ):  # one of the grants answered by now came last, and it saw all the others
                done = [o for o in grants if o["at"] <= op["at"]]
                latest = max(o["sent"] for o in done)
                since = min(o["sent"] for o in done if o["at"] >= latest)
                least = start[m] + sum(
                    e
                    for o, e in moves
                    if (
                        o["sent"] < op["at"]
                        if e < 0
                        else o["at"] < since
                        if o["kind"] == "withdraw"
                        else o["at"] <= op["at"]
                    )
                )
                room = max(possible(caps, since, op["at"])) - least
                tight["grants within 100 of the cap", room < 100] += 1
                if room < 0:
                    problems.append(("past the cap", room, op))
        net = int(call(0, f"/v1/members/{m}/position")["net_debit"])
        if net != start[m] + sum(e for _, e in moves):
            problems.append(("net debit", m, net, start[m] + sum(e for _, e in moves)))
    problems.extend(("a step was refused", o) for o in record if o["kind"] == "end" and not o["ok"])
    print(
        dict(tight),
        Counter((o["kind"], o["answer"].get("reason") or o["answer"].get("outcome")) for o in record),
    )


def again(ops: list) -> None:
    for op in ops:
        a = call(op["who"], op["path"], op["body"])
        if any(a.get(k) != op["answer"].get(k) for k in ("outcome", "reason", "time", "amount")):
            problems.append(("a retry differs", a, op))


def together(jobs: list) -> list:
    threads = [threading.Thread(target=f, args=a, daemon=True) for f, *a in jobs]
    for t in threads:
        t.start()
    return threads


r = random.Random(SEED)
call(0, "/v1/members")  # learns the ledger's ID
for m in MEMBERS:  # a restore may have left holds open
    change("resume_debits", member=m)
    for h in call(m, f"/v1/members/{m}/holds?limit=1000")["holds"]:
        call(0, f"/v1/transfers/{h['transfer']}/void", {})
start = {
    m: sum(
        (300 if a % 100 > 7 else 10**9) - int(call(m, f"/v1/accounts/{a}")["balance"]) for a in ACCOUNTS[m]
    )
    for m in MEMBERS
}
for m in MEMBERS[:4]:
    change("set_cap", member=m, cap=str(max(0, start[m] + 2000)))
threads = together(
    [(bank, SEED * 100 + i) for i in range(32)] + [(treasurer, m) for m in MEMBERS[:4]] + [(watcher,)]
)
for fault in FAULTS:
    time.sleep(SECONDS / (len(FAULTS) + 1))
    inject(fault, r)
time.sleep(SECONDS / (len(FAULTS) + 1))
stop.set()
for t in threads:
    t.join()
for t in together([(lambda hs: [end(r, h) for h in hs], holds[i::16]) for i in range(16)]):
    t.join()
for t in together([(again, record[i::16]) for i in range(16)]):
    t.join()
Path(f"{LAB}-record-{SEED}.json").write_text(json.dumps(record))
check(start)
run("verify")
print(len(record), "operations,", len(problems), "problems", Counter(p[0] for p in problems))
for p in problems[:6]:
    print(p)
