"""A mixed load, a dump of every read, and checks of both across a change of ledger."""

import copy
import http.client
import json
import random
import threading
import time
import uuid

MEMBERS = [1, 2, 3, 4, 5]
ACCOUNTS = [(m * 100 + n, m, 5000, 200 * (n % 3)) for m in MEMBERS for n in range(8)]


def far(lab):
    new = copy.copy(lab)
    new.dir, new._tls = lab.dir / "standby", {}
    new.env = {**lab.env, "MERIDIAN_CLUSTER": str(new.dir / "lab.json")}
    return new


class Link:
    def __init__(self, lab, nodes=None):
        self.lab, self.links, file = lab, {}, lab.file
        self.ledger, self.api = (
            file["id"],
            {n["name"]: n["api"] for n in file["nodes"] if n["site"] != "witness"},
        )
        self.nodes = nodes or list(self.api)

    def once(self, who, method, path, body=None, node=None):
        node = node or random.choice(self.nodes)
        try:
            link = self.links.get((who, node)) or http.client.HTTPSConnection(
                self.api[node], context=self.lab.tls(who), timeout=4
            )
            self.links[who, node] = link
            link.request(
                method,
                path,
                None if body is None else json.dumps(body),
                {"content-type": "application/json", "Meridian-Ledger": self.ledger},
            )
            reply = link.getresponse()
            text = reply.read().decode()
            return reply.status, json.loads(text) if "json" in reply.getheader("content-type", "") else text
        except (OSError, http.client.HTTPException):
            self.links.pop((who, node), None)
            return 0, {}

    def call(self, *request, seconds=30):
        end = time.monotonic() + seconds
        while (answer := self.once(*request))[0] in (0, 429, 503) and time.monotonic() < end:
            time.sleep(0.05)
        return answer

    def pages(self, who, path, cursor, keys):
        rows, after, extra = [], None, None
        for _ in range(2000):
            status, page = self.call(
                who, "GET", path + (f"{'&' if '?' in path else '?'}{cursor}={after}" if after else "")
            )
            if status != 200:
                return [status, page]
            extra = extra or {
                k: v
                for k, v in page.items()
                if k in ("opening_balance", "quota", "quota_used", "listed_after")
            }
            rows += [row for key in keys for row in page[key]]
            after = page.get("next")
            if (
                not after
                or page.get("more") is False
                or (not any(page[key] for key in keys) and "more" not in page)
            ):
                break
        return {"rows": rows, **extra}


class Load:
    """Every kind of request. `answers` has (who, path, body, status, answer) of each final one, and `cursors` each member's last."""

    def __init__(self):
        self.answers, self.holds, self.settled, self.cursors, self.read, self.unknown = (
            [],
            [],
            [],
            {},
            {m: [] for m in MEMBERS},
            [],
        )
        self.next_account, self.short_holds = 10_000, True

    def start(self, lab, threads=4, nodes=None, admin=True):
        self.over, self.admin = threading.Event(), admin
        self.threads = [
            threading.Thread(target=self.work, args=(Link(lab, nodes),), daemon=True) for _ in range(threads)
        ]
        self.threads.append(threading.Thread(target=self.follow, args=(Link(lab, nodes),), daemon=True))
        [thread.start() for thread in self.threads]

    def stop(self):
        self.over.set()
        [thread.join() for thread in self.threads]

    def follow(self, link):
        end = time.monotonic() + 600
        while not self.over.is_set() and time.monotonic() < end:
            for m in MEMBERS:
                status, page = link.once(
                    m,
                    "GET",
                    f"/v1/members/{m}/feed?limit=500"
                    + (f"&after={self.cursors[m]}" if m in self.cursors else ""),
                )
                if status == 200:
                    self.cursors[m] = page["next"]
                    self.read[m] += page["postings"] + page["notices"]
            time.sleep(0.01)

    def work(self, link):
        end = time.monotonic() + 600
        while not self.over.is_set() and time.monotonic() < end:
            who, path, body = self.draw()
            status, answer = link.once(who, "POST", path, body)
            if status == 200:
                self.answers.append((who, path, body, link.ledger, answer))
                if path == "/v1/transfers" and answer["outcome"] in ("held", "settled"):
                    (self.holds if answer["outcome"] == "held" else self.settled).append(body)
            elif status in (0, 503, 412):
                self.unknown.append((who, path, body))
                time.sleep(0.02)

    def draw(self):
        r, new = random.random(), lambda: str(uuid.uuid4())
        pick = lambda: random.choice(ACCOUNTS)[0]
        account, m = pick(), random.choice(MEMBERS)
        if r < 0.12 and self.holds:
            hold = random.choice(self.holds[-300:])
            end = random.choice(
                [("post", {}), ("post", {"amount": "1"}), ("void", {}), ("void", {"code": "AC04"})]
            )
            return int(hold["credit"]) // 100, f"/v1/transfers/{hold['id']}/{end[0]}", end[1]
        if r < 0.20 and self.settled:
            paid = random.choice(self.settled + self.holds[-50:])
            return (
                int(paid["credit"]) // 100,
                f"/v1/transfers/{paid['id']}/returns",
                {"return_id": new(), "amount": str(random.randint(1, 20))},
            )
        if r < 0.24 and self.admin:
            change = random.choice(
                [
                    {"action": "block", "account": str(account)},
                    *[{"action": "unblock", "account": str(pick())} for _ in range(5)],
                    {"action": "fund", "account": str(account), "amount": "900"},
                    {"action": "withdraw", "account": str(account), "amount": "300"},
                    {
                        "action": "set_limit",
                        "account": str(account),
                        "overdraft_limit": str(random.randint(0, 900)),
                    },
                    {
                        "action": "set_cap",
                        "member": m,
                        "cap": str(random.randint(0, 9000)),
                        "warn_below": "70",
                    },
                    {"action": "clear_cap", "member": m},
                    {"action": "stop_debits", "member": 5},
                    {"action": "resume_debits", "member": 5},
                    {"action": "suspend", "member": 4},
                    {"action": "reinstate", "member": 4},
                    {"action": "reinstate", "member": 4},
                    {"action": "set_quota", "member": m, "quota": random.randint(0, 50)},
                    {"action": "close", "account": str(random.randint(10_000, self.next_account))},
                ]
            )
            return "operator", "/v1/changes", {"id": new(), **change}
        if r < 0.243 and self.admin:
            return "operator", "/v1/cutoffs", {"id": new()}
        if r < 0.248 and self.admin:
            self.next_account += 1
            return m, f"/v1/members/{m}/accounts", {"account": str(self.next_account)}
        if r < 0.250 and self.admin:
            return m, f"/v1/members/{m}/accounts/{m * 100 + 7}/block", {}
        body = {
            "id": new(),
            "debit": str(account),
            "credit": str(random.choice([pick()] * 30 + [999])),
            "amount": str(random.choice([1, 7, 50, 300, 9000])),
        }
        if random.random() < 0.3:
            body["hold_seconds"] = random.choice([1, 2, 3600] if self.short_holds else [3600])
        if random.random() < 0.3:
            body["reference"] = f"R{random.getrandbits(40)}"
        if random.random() < 0.15:
            body["linked"] = [
                {
                    "debit": body["debit"],
                    "credit": random.choice([body["credit"], str(pick())]),
                    "amount": "2",
                }
                for _ in range(random.randint(1, 3))
            ]
        if random.random() < 0.1:
            body["deadline"] = random.choice(["2020-01-01T00:00:00Z", "2040-01-01T00:00:00Z"])
        return account // 100, "/v1/transfers", body


def dump(lab, load, nodes=None):
    """Every read whose answer should not depend on when it is made, in a ledger at rest."""
    link, all = Link(lab, nodes), {}
    times = sorted(a[4]["time"] for a in load.answers if "time" in a[4])
    marks = [times[len(times) * n // 4] for n in (1, 2, 3)]
    all["cutoffs"] = link.pages("operator", "/v1/cutoffs", "after", ["cutoffs"])
    last = len(all["cutoffs"]["rows"])
    all["audit"] = link.pages("operator", "/v1/audit", "after", ["entries"])
    all["members"] = [
        {k: v for k, v in row.items() if k != "time"}
        for row in link.call("operator", "GET", "/v1/members")[1]["members"]
    ]
    all["proposals"] = link.call("operator", "GET", "/v1/proposals")
    for m in MEMBERS:
        all[m, "accounts"] = link.pages(m, f"/v1/members/{m}/accounts", "after", ["accounts"])
        feed = link.pages(m, f"/v1/members/{m}/feed?limit=1000", "after", ["postings", "notices"])
        all[m, "feed"] = sorted(json.dumps(row, sort_keys=True) for row in feed["rows"])
        for side in ("payer", "payee"):
            all[m, side] = link.pages(m, f"/v1/members/{m}/holds?side={side}", "after", ["holds"])
        all[m, "declines"] = link.pages(m, f"/v1/members/{m}/declines", "after", ["declines"])
        all[m, "declines", "between"] = link.pages(
            m, f"/v1/members/{m}/declines?from={marks[0]}&to={marks[1]}", "after", ["declines"]
        )
    for account, m, *_ in ACCOUNTS:
        queries = ["", f"from={marks[0]}&to={marks[2]}", f"to={marks[1]}", f"from={marks[2]}"]
        queries += [
            f"through_cutoff={max(1, last // 2)}",
            f"after_cutoff={last // 3}&through_cutoff={last}",
        ] * (last > 0)
        for query in queries:
            all[account, query] = link.pages(
                m, f"/v1/accounts/{account}/statement?limit=1000&{query}", "cursor", ["postings"]
            )
    paid = [a[2]["id"] for a in load.answers if a[1] == "/v1/transfers"]
    for id in paid[:: max(1, len(paid) // 600)]:
        all[id] = link.call("operator", "GET", f"/v1/transfers/{id}")
    return all


def differences(before, after):
    found = []
    for key, old in before.items():
        new = after.get(key)
        if key == "audit":
            new = {"rows": new["rows"][: len(old["rows"])]}
        if old != new:
            rows = lambda it: it.get("rows", []) if isinstance(it, dict) else it
            first = next(((a, b) for a, b in zip(rows(old), rows(new or [])) if a != b), None)
            rest = lambda it: {k: v for k, v in it.items() if k != "rows"} if isinstance(it, dict) else ""
            found.append(
                f"{key}: {len(rows(old))} rows {rest(old)}, then {len(rows(new or []))} {rest(new)}; {first}"[
                    :700
                ]
            )
    return found


def replay(lab, load, since=None, nodes=None, last=2500):
    """Resends the answers from before `since`, or all. Each must come again as it was. Forgets the others."""
    _link, wrong = Link(lab, nodes), []
    if since:
        old = [
            n
            for n, a in enumerate(load.answers)
            if a[4].get("time", "9") < since and not a[4].get("replayed")
        ]
        load.answers = [
            a
            for n, a in enumerate(load.answers)
            if a[4].get("time", "9") < since or ("time" not in a[4] and n < old[-1] - 50)
        ]
    same = lambda it: {k: v for k, v in it.items() if k not in ("replayed", "saved_at_standby")}
    chosen = [a for a in load.answers if not a[1].startswith("/v1/members")]

    def some(part):
        link = Link(lab, nodes)
        for who, path, body, _, answer in part:
            status, again = link.call(who, "POST", path, body, seconds=10)
            if status != 200 or same(again) != same(answer) or again.get("replayed") is False:
                wrong.append(f"{path} {body}: {answer}, then {status} {again}")
                if len(wrong) > 20:
                    return

    chosen = chosen[-last:] + random.sample(chosen, min(500, len(chosen)))
    threads = [threading.Thread(target=some, args=(chosen[n::6],)) for n in range(6)]
    [t.start() for t in threads], [t.join() for t in threads]
    return wrong


def resume_feeds(lab, load, may_lose, nodes=None):
    """Each member's cursor must go on, and give with what was read exactly the new ledger's feed."""
    link, wrong = Link(lab, nodes), []
    for m in MEMBERS:
        whole = link.pages(m, f"/v1/members/{m}/feed?limit=1000", "after", ["postings", "notices"])["rows"]
        rest, status = [], 200
        for _ in range(500):
            status, page = link.call(
                m, "GET", f"/v1/members/{m}/feed?limit=1000&after={load.cursors[m]}", seconds=10
            )
            if status != 200:
                break
            rest, load.cursors[m] = rest + page["postings"] + page["notices"], page["next"]
            if not page["more"]:
                break
        text = lambda rows: sorted(json.dumps(row, sort_keys=True) for row in rows)
        if status != 200:
            if not may_lose or page.get("reason") != "cursor_lost":
                wrong.append(f"member {m}'s cursor: {status} {page}")
            del load.cursors[m]
            load.read[m] = []
        else:
            load.read[m] += rest
            if text(load.read[m]) != text(whole):
                odd = set(text(load.read[m])) ^ set(text(whole))
                wrong.append(f"member {m} has read {len(load.read[m])} of {len(whole)}: {list(odd)[:2]}")
    return wrong
