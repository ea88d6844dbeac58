# 72 A backup is the archive and a consistent cut without accounts

**Status:** Partly superseded by [113](113-deterministic-commit-in-epochs.md). A backup is still the archive, but its cut is now the end of an epoch, so a restore has no transfer to complete.

- A backup must be consistent across all partitions, without pausing the ledger, and the second backup must be incremental.
- It copies the new end of each append-only archive, and a small distributed snapshot (Lai-Yang) of the work in flight. A restore recomputes the accounts.
- A restore completes only what had committed, because our first version could decide a transfer differently from the answer that its bank had got.

## The problem
Six logs, and nearly every transfer is in three of them. Copies taken one after another hold credits without their debits. We needed one
consistent cut of a ledger that cannot pause, at no cost to the tail, and the second backup had to be much smaller than the first.

## The options
The first three were worked through on paper, and not built.

| | Why not, or why |
|---|---|
| A cut-off's epoch | It uses up a number that members reconcile by. Decisions carry no epoch, and late debits lie among the next epoch's postings. |
| Each node's stored checkpoint, and the logs after it | No new protocol, but a race with the trimming of six logs, and nothing incremental. |
| A whole image at a mark in the log | Every replica would hold all six images for as long as the copy runs, to survive a failure. Rows that change meanwhile cost memory. |
| **The archive, and a snapshot without accounts** | The archive has every opening and posting. It only grows, and is the same on every replica. |

So a snapshot is only the work in flight, the members' sums, the feeds' roots and the register: 2 to 3 KB in an idle lab. One new record, for
an operator's change to an account, made the archive the whole story. Incremental, resumable and failover then all mean "go on from byte n".

The price is that a restore folds the whole history. It must copy and index every byte of that anyway.

## A number on each delivery, and not a marker
The textbook's marker travels among a channel's messages, and the receiver records what is in flight. Our senders' outboxes hold that already,
provided that no acknowledgement from after the cut has emptied them. But acknowledgements ride on any delivery, ahead of a marker. So every
delivery carries its sender's latest cut, for one byte, and a partition takes its snapshot before it applies a higher one (Lai and Yang's rule).

## Our first version invented outcomes
In `b004862` a restore finished whatever was in flight, as a cluster does after a power loss. That keeps every promise about what was answered
*before* the backup, and 1,600 simulated runs with cuts agreed. An outside reader saw what we had not asked: a transfer that holds its ID at the cut was
decided again, against the balances of the cut. Its member may have been told `settled` a moment later, and would now hold `declined` for ever.

Finishing only transfers that have both votes is not enough: the credit's account may be opened or blocked just after the cut. So since
`ccfc62b` a restore drops every vote, and completes only what had committed. But the [one-round commit](35-acknowledge-after-one-raft-round.md) answers on votes alone.
So `take` makes a first cut only to learn how many messages have been posted, and then cuts again until one has applied them all.

Operators' orders are still carried through. A suspension may have reached some partitions, and a busy operator must not starve the backup.

## Joining two histories
After an override, or a restore of an earlier backup, the cluster's archive may differ from the last backup's at the same length. Each partition
now keeps a running digest of its records, and a backup is finished only if its files lead to it. A CRC would have been blind: over records
that end in their own CRCs, it depends only on their lengths and places.

## Can the checks fail?
Half of the simulator's random runs ask for cuts amid their faults, and restore every one. Each of these made that test fail:

| Planted | It said |
|---|---|
| The first cut is taken as the backup | a cut lacks a transfer that had been answered |
| An acknowledgement is applied before the snapshot, as with a marker | the snapshots are not of one cut |
| Amendments are not refolded | the archive gives another account |
| The first version's restore | a cut invents a decision |

## Measured
`meridian drill restore --seconds 20`: 40,000/s and 30 million accounts. The backups went to the disk that all seven processes share. Builds and tests ran
on the other half of the machine, so the latencies are noisy. No run had a violation.

| | 32 MB/s, `ccfc62b` | 32 MB/s, `b28496c` | 20 MB/s, `4e42c01` |
|---|---|---|---|
| Full backup | 781 MB, 24.6 s | 782 MB, 24.7 s | 782 MB, 39.3 s |
| Incremental | 195 MB, 6.3 s | 198 MB, 6.5 s | 296 MB, 15.3 s |
| p99 during them, ms | 16.7 | **20.9** | 16.6 |
| p99 before, between and after, ms | 16.1 | 18.7 | 15.9 |
| From the loss to normal service, the check included | 28.4 s | 25.2 s | 27.1 s |

The second run missed the 20 ms. So the usual pace is now 20 MB/s, and the copy is synced every 256 KB, as the store's own files are, and not every 512.
One run with that passed. It does not show that the change was the cause: the machine was quieter too, and the first run cost no more.
