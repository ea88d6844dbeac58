"""Under a rate limit, a batch's rows to a paused member keep its other rows from ever being paid, and
those are called paused too.

The manual says that a paused payment is reported at once, "so that it holds up none of your others".

After a restore, members 7 and 9 have confirmed their blocks, and member 8 has not. Member 7 may send
500 transfers a second. Its file has 700 rows to member 8, and then 300 to member 9. It runs `meridian
batch` three times, and then the Python client's `transfer_batch`.
The bug: member 9 has not got its 300 rows. Right: it has.
With --control there is no rate limit. Run it with a Python that has the client.

Needs: python-client
"""

import asyncio
import collections
import json
import time

from helpers.lab import CONTROL, Lab, bug, not_reached, right

import meridian as m


def rows():
    return [
        m.Transfer(id=m.new_id(), debit=12, credit=34 if row < 700 else 56, amount=1) for row in range(1000)
    ]


with Lab([(12, 7, 10**6, 0), (34, 8, 0, 0), (56, 9, 0, 0)]) as lab:
    lab.env["XDG_STATE_HOME"] = str(lab.root / "state")

    def must(*words):
        done = lab.run(*words)
        if done.returncode:
            not_reached(f"{words}: {done.stderr}")

    def received():
        return int(lab.final(9, "GET", "/v1/accounts/56")[1]["balance"])

    must("backup", "take", "--to", lab.root / "backups")
    lab.do("restore", "--from", lab.root / "backups")
    ledger = lab.file["id"]
    for who in (["--operators"], ["--member", 7], ["--member", 9]):
        must("members", "confirm-blocks", *who, "--ledger", ledger)
    if not CONTROL:
        must("limits", "set", 7, "--transfers", 500)

    (lab.root / "payroll.csv").write_text(
        "id,debit,credit,amount\n" + "".join(f"{it.id},12,{it.credit},1\n" for it in rows())
    )
    for _run in range(3):
        time.sleep(2)
        done = lab.run("batch", lab.root / "payroll.csv", "--member", 7, "--reconciled", ledger, "--json")
        summary = json.loads(done.stdout)["summary"]
        print(
            "meridian batch:",
            {name: it["rows"] for name, it in summary.items() if it["rows"]},
            done.stderr.splitlines()[-2][:200],
        )
    by_command = received()

    async def with_python():
        sites = {site: [node["api"] for node in lab.file["nodes"] if node["site"] == site] for site in "ab"}
        async with m.Client(
            home=sites["a"],
            other=sites["b"],
            ca=lab.dir / "ca.pem",
            cert=lab.dir / "members/7.pem",
            key=lab.dir / "members/7.key",
            ledger=m.FIRST_CONTACT,
        ) as client:
            batch = rows()
            for _run in range(3):
                await asyncio.sleep(2)
                outcomes = await client.transfer_batch(batch)
            print(
                "Python, the rows to member 9:",
                dict(collections.Counter(getattr(it, "message", "settled")[:13] for it in outcomes[700:])),
            )

    asyncio.run(with_python())
    by_python = received() - by_command

if (by_command, by_python) != (300, 300):
    bug(
        f"of 300 rows between two members that are not paused, three runs of the command paid {by_command}, and three of the Python client {by_python}"
    )
right("the rows to member 9 were paid")
