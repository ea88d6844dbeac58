# 40 Store the Raft log in groups of 1,024 entries, to end latency spikes at compaction

**Status:** Replaced by [171](171-our-own-log.md).

- Tail latency grew during a ten-minute run, and we first blamed the volume of writes, the index and the reuse of log files.
- The cause was raft-engine, which copies a group's whole list of entries at each compaction, on all replicas at the same moment.
- We now give it each 1,024 entries as a separate group, so compaction drops short lists whole, and the drift is gone.

## The problem
Over ten quiet minutes, 6 seconds had a p99 over 20 ms in the first half and 77 in the second, and the bytes written for a
transfer rose from 5,000 to 12,700 ([34](../reports/34-first-full-size-drills.md)). We suspected the index's merges, or the log's purges.

## Three wrong guesses
**"We write more and more."** Mostly we only counted more. Linux charges a process for a whole cached folio each time it dirties
one, and a reused log file can be cached in folios of a megabyte. Six writers each synced 9,000 bytes 1,000 times a second, twice:

| The file | Counted for a write | Written to the device | Median sync, ms |
|---|---|---|---|
| Fresh | 13,089 | 17,056 and 16,280 | 0.35, 0.51 |
| Reused, first written in small pieces | 13,089 | 14,006 and 13,808 | 0.15, 0.26 |
| Reused, first written in large pieces | **1,057,489** | 13,857 and 13,798 | 0.22, 0.23 |
| Reused, with `O_DIRECT` | 13,089 | 13,868 and 13,817 | 0.22, 0.23 |

So `disk_bytes_written_per_transfer` overstates once the log reuses its files. In one run it said 11,662, while the device took
150 to 210 MB/s, which is 3,700 to 5,200 a transfer, and did not rise.

**"It is the index."** With lsm-tree gone ([39](39-id-index-of-sorted-runs.md)), 8 minutes on a machine of its own had no trend: the median
was 9.3 ms in the second minute and 8.7 in the last, and a node held 1.73 to 1.78 GB throughout. But 182 seconds of 467 had a p99
over 20 ms, which was far worse. (46 were in the first minute, when we believe that its host was contended.)

**"It is the reuse of log files,"** since the spikes seemed to begin with it. We gave two nodes the engine's reuse, two none, and two
a pool of our own, and timed every step of every slow write. Changing files took 1 to 4 ms in all three.

## The cause
The slow writes, of up to 99 ms, were spent after the sync, in raft-engine's memory. It reallocates a group's whole list of entries
when the group is compacted, and again at the next write. [20](20-sync-background-writes-in-small-steps.md) had measured that at a few milliseconds, but
alone. In a node it took ten times that or more, we think because the memory is fresh ([13](13-followers-apply-on-worker-threads.md)).
And replicas compact a group at the same moment, so no quorum could hide it. Our more frequent checkpoints
([41](41-incremental-checkpoints.md)) had multiplied it. Whether it was all of the first drift, we do not know: we never timed the steps with lsm-tree.

| Option | |
|---|---|
| Compact on another thread | The writer waits for the same lock, and still grows the list itself |
| An allocator that keeps its memory | It leaves the copy, and rests on our guess about fresh memory |
| Fork raft-engine | Three lines, and a fork to keep for ever |
| **Give it each 1,024 entries as a group of their own** | Chosen. Compacting drops short lists whole |

Alone, in memory, with 60,000 entries kept, a compaction and the next write took 0.03 to 0.19 ms, where they had taken 0.15 to 1.5.
On a whole cluster, ten minutes then had 24 such seconds, and no drift ([36](../reports/36-drills-after-early-acknowledgement.md)).
