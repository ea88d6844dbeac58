"""After a loss, a funding that was approved, made and kept is listed exactly like one that was never made.

Two fundings are proposed and approved, and only the first is made. The ledger is recovered with
--announce-loss, and keeps it. The operators must now repeat what is missing, so `approvals show` must
still tell the two apart. It says "awaits approval" for both.

--control leaves the recovery out.
"""

import json
import uuid

from helpers.lab import CONTROL, Lab, bug, not_reached, right, until

with Lab([(12, 7, 0, 0)]) as lab:

    def must(*words):
        done = lab.run(*words)
        return done.stdout if done.returncode == 0 else not_reached(f"{words}: {done.stdout}{done.stderr}")

    must("certs", "issue", "--operator", "alice")
    must("approvals", "on")
    fundings = [("accounts", "fund", 12, "--amount", 5000, "--id", uuid.uuid4()) for _ in range(2)]
    numbers = [json.loads(must(*it, "--propose", "--json"))["proposal"] for it in fundings]
    for number in numbers:
        must("approvals", "approve", number, "--as", "alice")
    must(*fundings[0])
    if not CONTROL:
        until(lambda: lab.run("cutoff", "take").returncode == 0, 30)
        lab.do("kill", "all")
        must("recover", "--announce-loss", "--accept-loss", "any", "--yes")
    if lab.final("operator", "GET", "/v1/accounts/12")[1].get("balance") != "5000":
        not_reached("the funding was not kept")

    def state(number):
        done = lab.run("approvals", "show", number, "--json")
        return {
            key: value
            for key, value in json.loads(done.stdout).items()
            if key not in ("proposal", "acts", "expires", "message")
        }

    print(must("approvals", "list"))
    if state(numbers[0]) == state(numbers[1]):
        bug(f"the funding that was made and the one that was not both show as {state(numbers[0])}")
    right("the two can be told apart")
