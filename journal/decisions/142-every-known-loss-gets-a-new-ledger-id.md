# 142 Every known loss gets a new ledger ID

**Status:** Current.

## The problem

Three procedures of the runbook gave a history up, kept the ledger ID, and told the members to resend what was unknown. That can
[pay twice](../bugs/operations-95-the-runbook-could-pay-twice.md). Only a new ID stops a member's program and makes it use up its replaced IDs. But `recover` refused a ledger that served,
and once the other history had been emptied it said that nothing can be lost.

## The options

| Option | Verdict |
|---|---|
| Only correct the runbook's advice to members | Every program that nobody tells keeps the lost transfers in its books |
| Change the ID while the nodes run | No message may change a node's ledger, for the reasons in [17](17-online-unsafe-recovery.md) |
| Work out the time at which the histories part | Needs the directory that is given up, and logs that reach back that far |
| Let the operator give the time | A guess that is too late would look like a promise |
| **`--announce-loss`: an ordinary recovery whose loss is `unknown`** | Chosen. The three procedures now share one ending |

It costs one stop of the ledger, and every member must reconcile. The loss is in the signed plan, so a resumed run keeps it. If an interrupted run stored a plan without it, a second recovery follows.

## Two smaller choices

**`--yes` accepts no loss.** `--accept-loss` takes the dry run's time, so a script cannot lose more than a person has seen. We rejected an age such as "five minutes", because an idle ledger's time is old.

**The doubtful transfers are all those that a recovery with a risk executes again.** Listing only uncommitted entries would be wrong: one partition's replaced entry can change another's committed transfer.
We first meant to list them in the dry run. But no single log knows the stable epoch, so each would have to send every ID since its checkpoint. A converted directory knows the cut, so the list is read then, and saved before the nodes start.

## What is left

Nothing forces the operator to announce, but [the status asks for it until then](405-every-node-stores-that-a-history-was-lost.md).
