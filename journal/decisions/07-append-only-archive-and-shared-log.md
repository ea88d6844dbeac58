# 07 An append-only archive with a small index, and one write-ahead log for each node

**Status:** Current, except that [39](39-id-index-of-sorted-runs.md) replaces lsm-tree as the ID index. [20](20-sync-background-writes-in-small-steps.md) chooses how background writes are paced.

- Outcomes and postings are appended once to segment files that are identical on every replica, and only a small index of IDs is sorted.
- All the Raft groups of a node share one write-ahead log, kept by raft-engine.
- The log's fsync latency depends on the other writers to its disk, so they must write in small steps and delete files slowly.

## The problem
Balances fit in memory. Outcomes and postings do not: IDs are random and kept for ever, 3.5 billion a day at the peak,
and each new one must be looked up. Every replica pays for that, on the disk whose syncs the client is waiting for.

## The archive
`spikes/archive` wrote 30 million transfers at full speed. Costs are for one transfer on one replica, background work included.

| Layout | CPU µs | Bytes written / kept | Absent ID, settled, µs | 100 postings, cold, ms |
|---|---|---|---|---|
| Rows in fjall (stopped at 20M) | 20.6 | 1,205 / 251 | 1.0 | 0.3 |
| Rows in lsm-tree (stopped at 13M) | 13.1 | 696 / 166 | 1.9 | 0.3 |
| Rows in RocksDB | 9.3 | 499 / 177 | 1.8 | 0.5 |
| Sorted batches into lsm-tree | 6.2 | 730 / 187 | 1.0 | 0.3 |
| … without compaction | 1.5 | 166 / 166 | 28 | 1.1 |
| Sorted batches into RocksDB | 3.9 | 524 / 177 | 10 | 0.3 |
| **Segments, with an lsm-tree index** | 1.9 | 274 / 230 | 0.8 | 13 |
| Segments, with a RocksDB index | 1.8 | 292 / 232 | 7.0 | 14 |
| Segments, with our own sorted runs | 0.9 | 251 / 221 | 0.7 | 11 |

Records never change, so sorting them again and again buys nothing. We **append them once, in the order applied, to
segments** that are the same on every replica. Each posting points to its account's previous one. Only a small index, from
ID to position, is sorted, and it can be rebuilt. A replica far behind then needs just the segments that it lacks.
The price is a cold statement: one disk read for each posting.

For the index we chose **lsm-tree**, behind a trait. Our own runs were the fastest, but had no checksums, saved filters
or recovery, and all that would be ours to get right. RocksDB makes a cold build take 27 CPU minutes and a C++ compiler;
without it the build took 50 s. lsm-tree is the weakest as it grows: alone at 76M IDs it cost 2.6 µs, and stalled once for 26 s.

## The log
All of a node's groups share one raft-engine log. Here six such logs shared a disk, at 1,000 syncs a second each.

| Wait until durable, ms | p99 | p99.9 |
|---|---|---|
| A bare prewritten file (the floor) | 0.6 | 1.9 |
| raft-engine alone | 0.9 | 2.2 |
| Beside archives that sync a file when it is full | **148** | 260 |
| … that push out every 256 KB | 2.8 | 48 |
| … and shrink a dead file 2 MB at a time | 3.0 | 7.1 |
| … with `O_DIRECT` instead | 16 | 62 |
| … with the lsm-tree index, 64 MB tables | 12 | 76 |
| … with the lsm-tree index, 4 MB tables | 2.9 | 16 |

The log's library hardly matters. Its neighbours do: **background writes must go out in small steps, and files must die slowly.**

## Wrong guesses
- **"Use RocksDB for everything"** was our first recommendation. Besides the CPU, with random IDs its compaction had
  rewritten every file within 24M inserts, so sending a lagging replica only the new files would have saved nothing.
- **Prefilling the log's files makes syncs cheaper.** As shipped it gave a p99 of 210 ms, because the prefill is not
  synced. Synced by us, it gave 0.7.
- **Deleting a file is free.** Unlinking 8 to 32 MB was enough to stall the log.
- **`O_DIRECT` or a rate limit will protect the log.** The first was worse, and the second made no difference.

## Caveats
One run each, on ext4 without a journal and mounted with `discard`; tails will differ elsewhere. Filters take 1.4 to 2.5
bytes an ID, so gigabytes a day at the peak, and we did not measure lookups once they outgrow memory. Nor did we measure
crashes or the log's purge.
