# 220 A review of a node's two stages, the link's packets, and four smaller changes

It was made by a model that wrote none of the code. The smaller changes are the reserve of disk, the receipts that a recovery keeps, the lookups of a stopped batch, and time-ordered IDs.

| Finding | Result |
|---|---|
| [Catching up starved on a longer or uneven link](../bugs/liveness-55-catching-up-starved-on-a-longer-link.md) | Fixed |
| [A revocation waited behind a drain](../bugs/security-66-a-revocation-waited-behind-a-drain.md) | Fixed |
| [Members could open accounts within the reserve](../bugs/liveness-56-members-opened-accounts-within-the-reserve.md) | Fixed |
| The event loop read its clock again after its check for a pause. A pause in between would have given old routes a new date | It now reads it once. The gap was a few instructions, so no test shows it |
| The test of a wrong receipt would also have passed if the nodes had only been slow to start | It now sees a node halt |
| The split had replaced the table of permissions by a test of the caller, for a change of machines | It asks the table again. No answer differed |
| A leader now keeps a batch for 1.5 s, and gateways still repeat barriers. With entries of one command and slow epochs, reads seem to starve behind old barriers | Left. A real entry holds a thousand |
| The simulator has no connections, so it never runs the links' two lanes, the check for a pause, or the move of execution between threads | Left. Only unit tests and real processes run those |
| A stopped batch reports a reserved ID as stopped, because a lookup hides reservations | Left, and not tried. Sent again, it gets `conflict` |

## What held, by reading
- **Stages.** A view is applied before its items, so entries that one site committed alone never meet a view that needs no ping. A round gets its ping after its calls have arrived. A term cannot be led twice, so comparing terms fences proposals. A new leader waits for the entries of earlier terms, even in a poll that executes nothing. The disk hears of an outage before the fetch that depends on it.
- **Packets.** A forwarded append passes the filters of a direct one, under the leader's header, and does not count as hearing from the leader. Nothing overtakes the policy. An append that a heartbeat has overtaken only loses its learnt commit.
- **The reserve.** Transfers and steps are refused after their lookup, and one that has been logged gets `outcome_unknown`. The clients of `d1827beb` retry on a reason that they do not know.
- **Recovery.** A receipt beyond the cut always makes the plan announce a loss. The two changed expectations follow from the new rule, and are as exact as before.
- **IDs.** Every ID at or above a run's bound is in its list, after a merge too. A run of an earlier release is never skipped.

## What was run
The simulator does schedule the stages apart: it delays batches by up to 3 ms, and hangs either stage. For this review the delay was raised to between 8 and 30 ms, for about 180 seeds. None broke a promise of safety.
Thirteen runs timed out. Six were read: three were rightly `degraded` for ever, two were too slow for their clients, and one is the starving reads above.

A chaos drill on real processes had no violation in 241,166 transfers, on a machine that was overloaded.

## Not read
The new log, the judgement of health, ordered batches in one epoch, and the later changes to the pace of epochs and the concurrency limit. No old client was run against a full disk.
