# 20 Sync background writes every 256 KB, to protect the log's latency

**Status:** Current. [40](40-split-the-log-into-groups-of-1024.md) finds and removes the cost of compacting the log that this entry first measured.

- Checkpoints, the archive and the index share a disk with the write-ahead log, whose fsync every client waits for.
- Calling `fdatasync` after each 256 KB of a background file cut the log's p99 from 32 ms to between 3.8 and 6.2 ms.
- The entry also says when the log is purged, and lists the traps that we met in raft-engine.

## The problem
A client waits for the log's sync, twice. Checkpoints, segments and index tables write about as much again to the same
disk. [07](07-append-only-archive-and-shared-log.md) found that they must go out in small steps, and used `sync_file_range` for that. The
call needs `unsafe`, which we forbid.

## How we measured
`cargo run --release -p meridian-store --example disk_load` runs six real stores on one disk. Each has 30M accounts, logs
10 MB/s in up to 2,000 syncs, archives 40,000 transfers a second and writes a 100 MB checkpoint every 15 s. A wait runs from
when an entry was due until it was durable. **The machine was never quiet:** builds and simulations kept the load average
between 4 and 60 on 32 cores, and wrote to the same disk. Trust only large differences.

| After each 256 KB of a background file | Run | p50 ms | p99 | p99.9 | max |
|---|---|---|---|---|---|
| (the log alone) | 25 s | 1.2 | 5.1 | 9.1 | 16 |
| Nothing; one sync at the end | 50 s | 1.1 | **32** | 61 | 88 |
| `posix_fadvise(DONTNEED)`, which starts writing and does not wait | 50 s | 1.2 | 8.0 | 33 | 77 |
| | 25 s | 1.3 | 4.1 | 25 | 49 |
| **`fdatasync`** | 50 s | 1.2 | 6.2 | 19 | 33 |
| | 25 s | 1.3 | 3.8 | 7.2 | 31 |

We expected the advice to win, as it adds no flushes. The plain sync was no worse in either pair, rests on no side effect
of Linux, and slows its writer when the disk is slow. So we chose it.

## A slow log that was not the disk
Two longer runs of the chosen code (135 and 125 s) were far worse: 43 and 37 ms at p99. We first blamed the busy machine.
But the second run's timeline showed a step soon after 75 s, when the load began to compact the log, as it then did with every write.
raft-engine reallocates a group's whole list of entries at each compaction. Alone, on a disk in memory, with 150,000 entries kept:

| A write to one group | Time |
|---|---|
| without compaction | 13 µs |
| compacting one entry, every time | 172 µs |
| compacting 30,000 entries, once | 0.8 to 2 ms, and 0.3 to 3.4 ms for the next write |

Replication compacts only at checkpoints and in steps of 16 MB, so the load was unlike a node's, and now compacts as a node does.
**We have not repeated the long run since,** so we have no good figure for the log while it purges. The few milliseconds at
each step are real, fall on the sync thread, and are a place to look for the slowest 0.1%.

## Purging the log
raft-engine copies a group's old entries forward when the group has been in the oldest fifth of the files for nine purges.
Our first rule purged every 128 MB. But a group keeps a sliding tail of 256 MB for an absent peer, so it is always in that
fifth: we would have copied a gigabyte again and again, and just while a site was down. Now a purge waits until the log has
grown by half, by when a busy group has moved on. A quiet group is copied at once. The price is disk: up to one and a half
times the live log, and at least 1 GB (4 MB on the witness). A story guards each half of the rule.

## Other traps in raft-engine
- A failed sync panics. Our file layer halts the store first, and then lets nothing be acknowledged, deleted or reused.
- A start trusts what a killed process left in the page cache, so we sync each file as it is opened.
- A missing file is passed over in silence, with all before it. We check that the log follows on from the checkpoint.
- Files that were waiting for reuse at a crash can be left on the disk for ever. We delete them.
