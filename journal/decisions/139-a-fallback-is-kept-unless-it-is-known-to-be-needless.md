# 139 A replaced checkpoint is kept as a fallback, unless it is known to be needless

**Status:** Current. It replaces the rule of [operations-49](../bugs/operations-49-fallbacks-outlast-a-closed-grant.md), which made one fallback under each grant.

## The problem

A site can catch up and fall behind again under one grant ([operations-91](../bugs/operations-91-one-grant-covers-two-outages.md)). A recovery needs each replica's copy of the last moment at which
the site was caught up, and no machine sees that moment by itself. Keeping every copy would fill the disk of a site that is evicted, or stuck in one partition.

## The options

We argued these, and built only the last.

| Option | Why not |
|---|---|
| Log the `Close` without the witness | It leaves the hold-down's seconds, and every eviction |
| Keep the newest checkpoint whose epoch every log in the site has reached | Our first guess, and wrong. After a state transfer, a log has reached epochs that it cannot go back to. Partition 0 has epochs 90 to 100 and from 1000 on, partition 1 reaches 500 and deletes its copy of 100, and nothing adds up. It also says nothing of the copies after that checkpoint |
| The same, with each replica reporting the range that it has | A report is stale when it arrives. Unless its sender keeps every copy that it ever reported, others delete on the strength of one that is gone |
| Keep the first few copies after that checkpoint, or the last few | Correctness would depend on news arriving within so many checkpoints |
| Keep a copy if the site votes in that partition, or if the node has just started | It grows without bound while another partition is stuck, or with each restart |
| **Keep every copy, unless a lasting fact about its epochs shows it to be needless** | One more message, and about 300 lines |

[The design page](../../docs/design/storage.md#fallbacks) has the two facts. The three failed rules of operations-49 deleted on what a node saw at one moment, which its neighbours might see later or never.
These facts name epochs, so they can arrive late, out of order or at only some machines. What must hold is that no epoch is both recoverable and one in which the site was behind.
One leader decides both for its partition, and only for epochs that it logged after its finding and that became stable while the finding held.

*Caught up* is the leader's own test, which also starts the hold-down. One such replica in each partition is enough. The first fallback of an outage always stays, because that one replica's disk could be lost too.

## What it costs

- While a site holds the grant, each data node sends each live data peer a message in every tick, with four epochs for each partition. Without a grant there is none. We did not measure it.
- A replica kept at most four fallbacks after twelve checkpoints in the scripts, with its site evicted or stuck in one partition. Renewals add none, where each used to add one.
- The evidence has a gap wherever a leader or its finding changes. If no other partition's finding covers the gap, the copy across it stays until the site has caught up. We expected one for each restart of a leader, and saw up to three, because the lead comes back and a checkpoint can fall into a gap. There is no fixed cap, because that copy may be the one that a recovery needs.
- A site that keeps up copies its log only if a checkpoint is written before the news of its epoch arrives, which takes a few ticks.
