# 21 ID lookups take no lock, and trust only confirmed archive bytes

**Status:** Partly superseded: [39](39-id-index-of-sorted-runs.md) replaces lsm-tree, and [38](38-overwrite-unconfirmed-archive-bytes.md) tightens the rule for unconfirmed bytes.

- Deduplication asks the archive whether each ID is new, and a wrong "yes" would move money twice.
- We kept our own list of lsm-tree's tables, so that a lookup never waited for a flush, and verified a checksum that the library ignores.
- Lookups and peers are shown only those archive bytes that a checkpoint or the replayed log has confirmed.

## The problem
Every transfer asks the archive whether its ID is new. A wrong "yes" moves money twice, and a slow one is on the client's path.

## Keeping lookups off the tree's lock
We meant to call lsm-tree's `get`. Its source shows that `get` takes a lock which is held while a new list of tables is
written and synced, so a lookup would wait for the disk at each flush and merge.

| Option | Why not |
|---|---|
| Accept the wait | Several syncs in a row, on every transfer that arrives meanwhile |
| Our own sorted runs | Checksums, filters and recovery would all be ours to get right ([07](07-append-only-archive-and-shared-log.md)) |
| **Keep our own list of the tree's tables, and swap it** | Chosen. It uses parts of the library that are public but undocumented, so the version is pinned |

Recent IDs are in a hash map. Every 64,000 to 96,000 are sorted and added as one table, together with the position that
they reach, so the two cannot disagree after a crash. When memory is full or the index is being rebuilt, batches pass it
by, and it reads them back from the segments. Overload, rebuilding and starting are thus one path.

| 12M IDs into one store | Indexer's CPU, µs an ID | Bytes written / kept an ID |
|---|---|---|
| Random | 0.91 | 50 / 25 |
| Counters | 0.88 | 27 / 13 |

A lookup of a new ID took 50 µs from `submit` to `Done` at the median and 0.15 ms at p99, in the four runs of
[20](20-sync-background-writes-in-small-steps.md)'s table that push their writes out. In the worst run on a busy machine, p99 was 0.47 ms.

## Two ways to a wrong answer that we nearly missed
- **lsm-tree stores a checksum of its list of tables, and never checks it.** With one bit of a count flipped, it opened
  without complaint and called a settled ID absent. We now check it. Our first story flipped every third byte and passed with
  the check removed; it now aims at the counts.
- **An archive can outlive its history.** A node whose log is damaged keeps its archive, to save copying it. If it had been
  declared lost meanwhile, the end of that archive may never have happened. So lookups and peers get only what a checkpoint or
  the replay has confirmed, a replay compares the bytes that it would have skipped, and a fetch compares where it joins on.

## Limits
Filters and block indexes share a 192 MB cache, which holds those of about 100M IDs by our estimate. Past that, a lookup reads
filter blocks from the page cache or the disk; we measured only up to 27M. Each 2 MB table also keeps its description in
memory, and each change rewrites the list of them all, so billions of IDs will need larger tables in the deepest level.
