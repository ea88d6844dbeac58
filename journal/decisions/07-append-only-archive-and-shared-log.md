# 07 An append-only archive with a small index, and one write-ahead log for each node

**Status:** Current, except that [39](39-id-index-of-sorted-runs.md) replaces lsm-tree as the ID index. [20](20-sync-background-writes-in-small-steps.md) chooses how background writes are paced.

- Outcomes and postings are appended once to segment files that are identical on every replica, and only a small index of IDs is sorted.
- All the Raft groups of a node share one write-ahead log, kept by raft-engine.
- The log's fsync latency depends on the other writers to its disk, so they must write in small steps and delete files slowly.

## The problem

Balances fit in memory, but outcomes and postings do not. Transfer IDs are random and are kept for ever, 3.5 billion a
day at the peak rate, and each new ID must be looked up among them to deduplicate it. Every replica pays for that, on
the same disk whose fsyncs the client is waiting for.

So there are two questions. How should we store that history, which we call the *archive*? And how can the Raft log,
which is our write-ahead log, share a disk with it?

## The archive

The prototype `spikes/archive` wrote 30 million transfers at full speed. The costs are for one transfer on one replica,
and include background work. fjall and lsm-tree are LSM libraries in Rust.

| Layout | CPU µs | Bytes written / kept | Lookup of an absent ID once writes have settled, µs | Reading 100 postings from a cold cache, ms |
|---|---|---|---|---|
| Rows in fjall (stopped at 20M) | 20.6 | 1,205 / 251 | 1.0 | 0.3 |
| Rows in lsm-tree (stopped at 13M) | 13.1 | 696 / 166 | 1.9 | 0.3 |
| Rows in RocksDB | 9.3 | 499 / 177 | 1.8 | 0.5 |
| Sorted batches into lsm-tree | 6.2 | 730 / 187 | 1.0 | 0.3 |
| … without compaction | 1.5 | 166 / 166 | 28 | 1.1 |
| Sorted batches into RocksDB | 3.9 | 524 / 177 | 10 | 0.3 |
| **Append-only segments, with an lsm-tree index** | 1.9 | 274 / 230 | 0.8 | 13 |
| Append-only segments, with a RocksDB index | 1.8 | 292 / 232 | 7.0 | 14 |
| Append-only segments, with our own sorted runs | 0.9 | 251 / 221 | 0.7 | 11 |

Records never change, so an LSM tree gains nothing by sorting them again and again. We **append each record once, in the
order in which it was applied, to segment files** that are identical on every replica. Each posting points to the
previous posting of its account. Only a small index, from an ID to its offset in the archive, is sorted, and that index
can be rebuilt from the segments. A replica that is far behind then needs only the segments that it lacks.

The price is paid by a statement that is not in the cache: it takes one disk read for each posting.

For the index we chose **lsm-tree**, behind a trait ([39](39-id-index-of-sorted-runs.md) later replaced it). Our own
sorted runs were the fastest, but they had no checksums, saved filters or crash recovery, and we would have had to get
all of those right. RocksDB needs a C++ compiler, and makes a cold build take 27 CPU minutes; without it the build took
50 s. lsm-tree is the weakest of the three as it grows. Measured alone at 76M IDs, it cost 2.6 µs, and once stalled for
26 s.

## The write-ahead log

All the Raft groups of a node share one log, which the library raft-engine keeps. In this test, six such logs shared a
disk, and each synced 1,000 times a second.

| Wait until an entry is durable, ms | p99 | p99.9 |
|---|---|---|
| A plain file that was written beforehand (the best possible) | 0.6 | 1.9 |
| raft-engine alone | 0.9 | 2.2 |
| raft-engine beside archives that sync a file only when it is full | **148** | 260 |
| … beside archives that write out every 256 KB | 2.8 | 48 |
| … and that also truncate a dead file 2 MB at a time | 3.0 | 7.1 |
| … with `O_DIRECT` instead | 16 | 62 |
| … with the lsm-tree index, in tables of 64 MB | 12 | 76 |
| … with the lsm-tree index, in tables of 4 MB | 2.9 | 16 |

The log's library hardly matters, but the other writers to its disk do. **Background writes must reach the disk in small
steps, and files must be deleted gradually.**

## Our wrong guesses

- **"Use RocksDB for everything."** This was our first recommendation. It costs more CPU. Also, with random IDs its
  compaction had rewritten every file within 24M inserts, so sending a lagging replica only the new files would have
  saved nothing.
- **"Prefilling the log's files makes fsyncs cheaper."** As raft-engine ships it, prefilling gave a p99 of 210 ms,
  because the prefilled data is not synced. When we synced it ourselves, p99 was 0.7 ms.
- **"Deleting a file is free."** Unlinking a file of 8 to 32 MB was enough to stall the log.
- **"`O_DIRECT` or a rate limit will protect the log."** The first was worse, and the second made no difference.

## Caveats

Each figure is from one run, on ext4 without a journal and mounted with `discard`. Tail latencies will differ elsewhere.

The index's filters take 1.4 to 2.5 bytes for each ID, which is gigabytes a day at the peak rate. We did not measure
lookups once the filters outgrow memory ([76](76-merge-old-runs-and-prefetch-reads.md) does). Nor did we measure
crashes, or the purging of the log.
