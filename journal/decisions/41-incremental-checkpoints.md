# 41 Checkpoints are incremental

**Status:** Current. [77](77-fewer-full-checkpoints-and-true-write-counts.md) corrects the rule for when a full checkpoint is due.

- Each node wrote nearly as many bytes in checkpoints as in its log, and most of them were accounts that had not changed.
- A checkpoint now holds only the rows that changed, such as 7 MB in place of 150, with a full one after 12 of those at most.
- With 19 million transfers behind it, the cluster started in 3.9 s. A site that was 24 million behind caught up in 108 s.

The lab's six nodes share one disk, which takes about 1 GB/s at best. Each wrote nearly as much in checkpoints as in its log.
Figures are from one run each, at 40,000 transfers a second over 30 million accounts, before the fix in [40](40-split-the-log-into-groups-of-1024.md).

## Checkpoints of changes
Most of a checkpoint is accounts that have not moved since the one before.

| Option | |
|---|---|
| Take them less often | A start holds all the log since in memory, and the log's disk grows too. Not built |
| Skip the pages that are unchanged | Traffic is spread so wide that every page of 1,024 rows changes. Not built |
| Recover balances from the archive's postings | A damaged record would then stop a start. Not built |
| **Write only the rows that changed** | Chosen |

It needs no bookkeeping, as a row already holds the position of its last record. A block or a new limit writes no record, so such a
row is marked, and is in every set of changes from then on. The simulator rebuilds each image from its changes, and failed at once
when we left out the mark. A whole image is written after 12 sets, or once they are half its size.

A whole partition was 150 MB, and a set of changes that we looked at 7 MB. So we now take one for each 64 MB of log, not 160.
The device took 150 to 170 MB/s from the third minute on. The log stood at 1.3 GB a node, and the lab at 41 GB after 19 million
transfers, which is no less than before: the archive's records have grown meanwhile.

## What we left out
- **LZ4 on the log's large batches.** Offered 220,000/s over 3 million accounts, it wrote 2,387 and 2,389 bytes a transfer against
  2,859 and 2,877, and the cluster answered 159,000 and 160,000 a second against 158,000 and 157,000. The disk was not the limit there.
- **Prefilled log files.** A reused file's sync is about 0.2 ms shorter ([40](40-split-the-log-into-groups-of-1024.md)), and the log reuses its files after
  its first gigabyte anyway.

## A start
With 19 million transfers behind them, all seven processes started together and served after 3.9 s, and after 5.9 s with nothing in
the page cache. A node held 1.85 GB at most, and 2.1 GB in a rejoin. With history, only its ID filters grow, up to 512 MB.

## A rejoin
A site that was 24 million behind caught up in 108 s, in a lab of 52 GB, with a live p99 of 20.9 ms. We changed one setting every
5 s, so each row is about 20 seconds of that run.

| | The median second's p99, ms | Seconds over 20 ms |
|---|---|---|
| **As it is:** 64 MB/s, with a sync every 256 KB | 17.3 | 6 of 21 |
| 32 MB/s | 15.6 | 2 of 19 |
| A sync every 64 KB | 17.7 | 5 of 18 |
| Starting the write without waiting for a sync | 17.4 | 4 of 20 |
| Freeing no dead files | 19.5 | 9 of 20 |

Only the pace matters, and little. At half of it the copy would take over the 180 s allowed, by our estimate, so we changed nothing.
