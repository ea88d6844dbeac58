# replication-2423: An emptied node voted before it had the old history

**Status:** Fixed.

**Found by:** A model, by reading the manual's history ([promises-631](promises-631-promises-had-gained-excuses.md)). P7 had been reworded to allow it.

**How it showed.** A wiped node fetched a checkpoint, left a gap in its archive, and was ready and voting. Quorums counted it as a copy of a ledger whose records it lacked.

**Cause.** [Decision 247](../decisions/247-a-new-machine-votes-before-it-has-the-history.md) chose that, so that a site would soon have its spare voter again.

**Fix.** An empty replica copies the whole archive before it takes a checkpoint, as the second emptied machine of a site always did. Without a checkpoint it can neither acknowledge nor answer. P7 has its earlier words again.
Records that the object stores have are still left out. No peer's disk has those either, so the replica is as good a copy as any.

| Option | Verdict |
|---|---|
| Only keep a replica with a gap from being called caught up | Not built. It may still be a voter, and wide quorums count learners |
| Keep the backfill, and let the replica abstain meanwhile | [Built](../experiments/abstain-with-a-gap/README.md), because copying the index is faster than building it. The simulator passed, and a real node never joined |
| **Never leave such a gap** | Chosen. It adds no state |

The backfill stays, for the object stores' index and for disks of release 9.

**Tests.** `wiped_node_copies_the_old_history_before_it_votes` was an expected failure, and has the same steps. `a_wiped_machine_copies_the_old_history_before_its_checkpoint_under_load` shows it on real processes.
The scripts about a voter with a gap, and two in five random runs, set `defers_history`, because a machine with release 9 is such a voter.

**Cost.** A site has no spare voter until the copy has ended and its index is built. Decision 247 measured 2.8 s for each million IDs, or three days for a month at full load. With object stores, only what the disks keep counts.
If a second machine of that site fails meanwhile, the other site serves alone.
