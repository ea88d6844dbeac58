"""A program that cancels its loop's other tasks, and goes on, never gets another answer from its Python
client.

That is the usual clean-up after a job on a loop that lives on. The README says to keep one client for
the life of the program.
The bug: with a healthy cluster, the next transfers are all `Unknown`. Right: one settles.
With --control nothing is cancelled. Run it with a Python that has the client.

Needs: python-client
"""

import asyncio

from helpers.lab import CONTROL, Lab, bug, not_reached, right

import meridian as m


async def job(client: m.Client) -> m.Outcome:
    outcome = await client.transfer(m.Transfer(id=m.new_id(), debit=12, credit=34, amount=1))
    if not CONTROL:
        others = asyncio.all_tasks() - {asyncio.current_task()}
        for task in others:
            task.cancel()
        await asyncio.gather(*others, return_exceptions=True)
    return outcome


with Lab([(12, 7, 1000, 0), (34, 8, 0, 0)]) as lab, asyncio.Runner() as runner:
    home, other = ([it["api"] for it in lab.file["nodes"] if it["site"] == site] for site in "ab")
    files = {"ca": lab.dir / "ca.pem", "cert": lab.dir / "members/7.pem", "key": lab.dir / "members/7.key"}
    client = m.Client(home=home, other=other, ledger=m.FIRST_CONTACT, **files)
    outcomes = [runner.run(job(client)) for _ in range(3)]
    is_healthy = lab.final(7, "GET", "/v1/accounts/12")[0] == 200

print(*outcomes, sep="\n")
if not isinstance(outcomes[0], m.Settled) or not is_healthy:
    not_reached("the cluster did not serve")
if all(isinstance(it, m.Unknown) for it in outcomes[1:]):
    bug("the client never connected again")
right("the client went on")
