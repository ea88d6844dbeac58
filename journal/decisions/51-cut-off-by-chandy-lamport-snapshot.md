# 51 A cut-off is a Chandy-Lamport snapshot of running sums

**Status:** Partly superseded by [113](113-deterministic-commit-in-epochs.md). The running sums remain, but the instant is now the end of an epoch, and there are no markers.

- A cut-off must give every member's net position at one instant, with a total of zero, while transfers are in flight between partitions.
- Each partition keeps a running sum for each member, and a marker on each channel between partitions defines the instant.
- A cut-off costs the event loop 11 µs, where a pass over the accounts would cost 26 ms.

**Problem.** Every member's position at one instant, with a total of exactly zero, while 40,000 transfers a second are half done
across six partitions. It may take 5 s, and must not be felt in p99.

## The sums
The experiment behind [05](05-claim-and-reserve-in-parallel.md) began a read of every account. One pass over a partition's five million rows takes
26 ms (27.1, 26.4, 25.8), which is more than a transfer's whole budget.

| Option | Cost on the deciding thread |
|---|---|
| Visit the accounts there | 26 ms, on every replica |
| Visit a checkpoint's image on another thread | None, but the result comes back as one more command, which each new leader must redo |
| **Keep each member's sum as its postings go by** | One lookup in a table of 140 for each posting; 11 µs for a cut-off |

Running sums could drift from the rows without anyone noticing, and would still total zero. So the simulator adds every cut-off up
again from the archives, and the checker from the feeds ([53](../reports/53-checking-account-changes-and-cut-offs.md)).

## The instant
The experiment put the epoch on every message between partitions. But channels keep their order, so one mark on each does the same
and costs a transfer nothing: this is Chandy and Lamport's snapshot. A debit's ending comes from the partition that committed it, so
its epoch is the last one heard on that channel. The marks also say when a partition is finished, which the epoch on each message
could not on an idle channel. Cut-offs may overlap; it was less code than making them wait.

A cut-off is not a prefix of the archive, as a debit may be posted after the next epoch has begun. So each posting names its epoch.

**The one-round commit ([35](35-acknowledge-after-one-raft-round.md)) broke this.** A transfer is now answered before its credit commits. If that leader is
then lost, the mark can reach the next one before the votes do, and an acknowledged transfer falls after the cut-off. So an order
first makes a confirmed read at every leader. Without it, 1,000 random runs found nothing, and a script fails 20 times of 20.

## Measured
`meridian bench --seconds 40 --cutoff-every 2`, with 30 million accounts at 40,000 a second. "Beside" is the transfers that were due in
the same tenth of a second as a cut-off.

| The machine | Cut-off p50 | Longest | p99 of all transfers | p99 beside cut-offs |
|---|---|---|---|---|
| Overloaded by other work (load 52 to 63 on 32 cores; 71 elections) | 172 ms | 1,006 ms | 1,812 ms | 1,929 ms |

So a cut-off is well within its 5 s even then. The run shows nothing about p99, which the other work swamped.

Later, on the same machine when quiet, with all feeds followed and two cut-offs in 62 s: the longer took 37 ms, and p99 was 12.0 ms in all and
10.4 beside them. The feeds' lag had a p99 of 36 ms.
