# 22 State transfer copies the archive first, and a damaged node restarts as an empty one

**Status:** Current. [38](38-overwrite-unconfirmed-archive-bytes.md) tightens how a copy joins on to existing bytes, and [96](96-tell-log-corruption-from-a-torn-write.md) corrects how damage in the log is recognised.

- A replica that is far behind copies the archive first and the checkpoint last, and rebuilds its own index. The copy resumes after a crash.
- A damaged record in the archive is repaired from a peer, and a background scrub looks for such records.
- A node that finds its log or a checkpoint damaged at a start sets them aside, and rejoins as if its disk were empty.

## The problem
A site that is 24M transfers behind must be level within 180 s, without slowing the other, and through crashes.

## Fetching
- **The archive first, the checkpoint last.** The other order is the obvious one, since the checkpoint says how much archive
  is needed. But it would be a minute old when the copy ended, and the source's log might no longer reach back to it.
- **No state of its own.** A fetch appends to the archive as the node does, and a start keeps whatever tail it can verify.
  So it resumes with no progress file. Only the checkpoint is copied again.
- **The index is rebuilt, not copied.** It costs 0.9 µs an ID, and no two replicas' tables need agree.
- **One partition at a time, paced by the source** at 64 MB/s. Time lost to a sync or a merge is not made up.

| Empty stores fetching 30M accounts and | Load average | Time | MB/s each |
|---|---|---|---|
| 12M transfers (2.4 GB), one store, twice | 30 to 50 | 50 s | 49 |
| 24M transfers (about 4 GB), three stores at once | 47 to 59 | 106 s | 37 |

In the second run the sources were under the contract load for the first 75 s. Their logs waited 1.4 ms at the median, 11 at p99
and 33 at p99.9. The machine was so busy that we cannot say how much of that was the fetch. These copies went over
Unix sockets, without TLS or delay. A store with 27M transfers took 5.4 GB, and opened in 1.5 s from the page cache.

## Damage
| What is damaged | What happens |
|---|---|
| The log's last write | It was never acknowledged, and is dropped. Rot in that write looks the same, and makes an old disk ([03](03-restarted-node-votes-only-after-recovery.md)). Rot before it is found ([96](96-tell-log-corruption-from-a-torn-write.md)) |
| The archive past the checkpoint | It is cut off, and the replay makes it again |
| An older record | `Unreadable` until a peer's copy is written over it. A scrub reads 2.6 MB/s to find it first |
| The index | It is rebuilt from the segments |
| The log, a checkpoint or a whole segment, at a start | The log and checkpoints move to `damaged/`, and the node starts as from an empty disk, with the archive that it can verify |

For the last we could have kept the undamaged partitions. But the node's own state is in the same log, and one rule that
replication already makes safe is worth more than a faster recovery from a rare fault.

## Limits
The scrub begins again at each start, and is slower than the archive grows at the peak (about 4.5 MB/s). It does not read
checkpoints: a damaged one is found at a start or by a fetch. The stories tear and flip bytes by hand, so they do not
prove that no sync is missing; only a real power loss can.
