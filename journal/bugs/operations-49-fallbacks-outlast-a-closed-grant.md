# operations-49: Fallbacks outlasted a grant that was closed but not released, and a recovery went back to them

**Status:** Partly fixed. A site that dies within a heartbeat of the last `Close` can be left with fallbacks of two ages, from which no recovery is possible.

## How it showed
The author of [operations-43](operations-43-a-recovery-ends-an-outage-too-early.md) suspected it, and two scripts showed it. Site B caught up after an outage, and every partition committed
its `Close`. The witness died or was cut off before it could release the grant, and both sites went on to commit transfers. Site B then fell behind again, and site A was lost while B caught up.
Every disk of site B was intact, and yet the recovery went back to the first outage, and lost all that both sites had saved since. The verdict warned of a loss.

## Cause
A node deleted its fallbacks only when it heard of a release, or of a grant that began a new outage. There were two ways to get a new grant within the old outage. A recovery continues the outage
of any grant that is not released. And a witness that comes back renews the grant if it reaches only machines that do not hold every partition, because it cannot see every `Close`.
A fallback is never replaced within one outage, so the old ones stayed.

## Fix
A data node takes the outage to be over once its own and its peers' statuses show that every partition has committed the `Close` of its grant. That is the evidence on which the witness
releases a grant. The node deletes its fallbacks, and makes new ones under the next grant, whatever outage that names.

A `Close` can also commit in one site, under a renewed grant. That does not mislead a node, because the heartbeat that reports it carries the renewed grant, whose number is higher.

We considered mending the recovery's plan instead, but that would have left the witness's renewal.

## What is still open
A node that dies between the last `Close` and the next heartbeat keeps its old fallbacks. We first thought that this mattered only for a transfer which committed in that moment. That was wrong.

With six machines a site, those that hold the last partition see its `Close` and delete their fallbacks, while the others wait for a heartbeat. Suppose that the site dies then, and that the next grant continues the outage.
In the next catch-up, some partitions have fallbacks from before the first outage, and others only from before the second. If the serving site is lost during that catch-up, the recovery is refused because money would not add up,
although every disk of the surviving site is intact. Even what both sites saved before the first outage must then come from a backup.

By reading, the fix made this case worse, because every node used to keep its old fallbacks, and the recovery went back to those. But that needed no coincidence within one heartbeat.
The recovery cannot mend it, because the states that would fit together are gone. A node would have to learn, before it catches up, that its fallbacks are from before a grant which every partition has closed.

## Attempts to fix the rest
We tried three rules in `Replicator::fallbacks`, and kept none. In each, a node that sees in the statuses that every partition has committed the `Close` of grant N deletes the fallbacks from before it,
even if it already knows of a later grant. None relies on the witness's word. Each made the script of this bug pass in 8 of 8 runs, so **that script alone does not show that a fix is right**.

| Rule | Result |
|---|---|
| 1. Any data node's status counts, at any time | No script broke it, but it is unsafe by reading. A `Close` can commit in one site under the renewed grant, so it does not prove that the other site has caught up. And a node that hears the last status after it has replaced a checkpoint deletes the only fallback that fits |
| 2. The same, but only until one of the node's own logs has the `Open` of a later grant | No script broke it, but it is unsafe by reading. The first objection stands, and each node decides by whether a heartbeat or an append reaches it first. A site whose fallbacks were all of one age can end up with two |
| 3. As 2, and only statuses from the node's own site count, which does prove that the site has every `Close` | **It caused a new failure, and left the old one.** See below |

The new failure needs no lost heartbeat. Site B dies as soon as site A has logged the last partition's `Close`, and the grant is renewed. When site B returns, only the machines of that partition get entries, and then site A is lost.
Under rule 3 the recovery was refused in 1 of the 5 runs that finished, and the same seed passes without the rule. We take it that those machines got the `Open` first and kept their fallbacks, while the others deleted theirs, but did not trace it.
The old failure remained in 6 of 6 runs if the machines that had missed the news started three seconds before the others.

Rules 1 and 2 passed the runs of those two scripts that we let finish, two or three of each. They also passed 6 of 6 runs of two scripts that cut some of site B's machines off from one part of the cluster as they returned.
We did not check that these two reach the order of events that we fear. Three more scripts never got through their setup. We ran no random seeds with any of the rules.

We also considered two changes, and built neither.

- The witness could refuse to renew a grant until it hears from every partition. That narrows the window and costs availability, but the witness can still renew on a status from just before the last `Close`, which a node of site B has seen commit.
- A node that has seen every `Close` could raise `Grant::first` and pass that on. The news can then arrive in the middle of the next catch-up, with the same effect as in rule 1.

The common fault is that each node deletes on evidence that its neighbours may get later or never. A fix that needs no agreement would keep the old fallback, make another under each renewed grant, and delete both only at a release.
The recovery would then choose the newest set that adds up. That changes the store, the recovery's plan and the bound on disk space, and has not been tried.

## Tests
Without the fix, the scripts `holder_is_lost_after_a_recovery_of_a_grant_that_was_closed_but_not_released` and `holder_is_lost_after_the_witness_has_renewed_a_closed_grant` each lost entries
that both sites had saved in 6 of 6 runs. With it they passed 12 of 12. We ran nothing on real processes.

`site_dies_before_it_hears_that_the_last_partition_has_closed_the_grant` shows what is open, and is expected to fail. It failed in 5 of 6 runs. With the heartbeats delivered and 30 ms more before the site died, it passed 6 of 6.
A first version held back the heartbeats only from the second partition's machines, and not those already in flight. It showed nothing in 9 runs. We did not try three machines a site.

A third script killed the witness, and started it again once site B had died. It showed nothing, because a witness that has restarted gave no grant while site B was down.

## Cost
Each poll of a node looks at one more field of the statuses. No format changed.

## Review
A second engineer read the fix. A data node announces its grant before every heartbeat, so a `Close` that committed in one site never arrives with the older grant. A recovery's grant is above every number in the kept logs.
One narrow case remains, which was not run. A node with a hung log could fetch every partition's checkpoint under a renewed grant, and die before it has stored that grant. At its next start it would see
every `Close` of the older grant in its own checkpoints, and delete its fallbacks.
