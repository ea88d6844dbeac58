# 39 The ID index uses our own sorted runs

**Status:** Current. It supersedes the choice of lsm-tree in [07](07-append-only-archive-and-shared-log.md) and [21](21-id-lookups-without-locks.md). [76](76-merge-old-runs-and-prefetch-reads.md) extends it to histories whose filters outgrow memory.

- We raced lsm-tree against a small log-structured merge index of our own, with 200 million random IDs.
- Ours took about a tenth of the CPU for each ID, or less, and wrote at most 18 MB in one step, where lsm-tree wrote 354 MB.
- Ours loses once its filters no longer fit in memory, when a new ID took six reads against 1.2.

This overrules the choice of lsm-tree in [07](07-append-only-archive-and-shared-log.md) and [21](21-id-lookups-without-locks.md).

## The problem
Every new ID is looked up in all that came before. We had measured lsm-tree only to 27 million IDs, with every filter in memory.

## The race
Commit `3e87c42` has both designs and the race. One index took 200 million random IDs, 80,000 at a time, with 64 MB for filters
that need 400 MB in the runs. Files were in memory, so a "read" is a system call and no disk. One run each, on a busy machine.

| | lsm-tree, levelled | Sorted runs |
|---|---|---|
| CPU for an ID: the first 20 million, and the last | 4.5 µs, 14.6 | 0.46, 0.67 |
| Bytes written for an ID, likewise | 202, 492 | 74, 139 |
| The most written in one step, and the longest step | 354 MB, 17 s | 18 MB, 0.2 s |
| The whole race (lsm-tree also rests 5 ms for each file that it frees) | 35 min | 2.5 min |
| Kept on disk | 5.1 GB in 2,459 files | 4.7 GB in 22, with the merges under way |
| The process's memory | 97 MB | 88 MB |
| A new ID at 20 million, with all filters in memory | 5.0 µs | 0.9 |
| A new ID at 200 million: mean, p99 | 19 µs, 47 | 10, 15 |
| … and reads | **1.2** | 6.0 |
| An old ID: mean, and reads | 31 µs, 2.9 | 12, 7.0 |

We kept the runs. lsm-tree rewrites hundreds of megabytes in one burst, on the disk that the log is waiting for. And a new ID
can now be ruled out on the engine's own thread, with no hand-over.

## What made them small enough to own
We had feared checksums, saved filters and recovery. Three choices took most of that away.
- **No list of files.** A run says which stretch of the archive it covers, and a start follows the runs as far as they join.
  A lost file can only shorten what "absent" speaks for. The rest is read back from the segments.
- **No index in a run.** Entries are in the order of a keyed hash, so the page follows from the hash. A hash is only a lead: the
  record itself is read, and another ID's is passed over.
- **One kind of page,** with its checksum, for header, filter and entries.

Four runs merge into one, two entries for each ID that arrives, so there are no bursts. A start begins a merge anew. The first
test that restarted often showed that a long merge would then never end, so one that has fallen behind now hurries.

## Limits
A node keeps 512 MB of filters, which is 270 million IDs, or two hours at the contract load. Beyond that a new ID costs one read
for each run that did not fit, and **here the runs lose,** six to one. That is 10 µs while the page cache holds the filters,
which grow by 2 bytes an ID. We did not measure either design from a cold disk. By arithmetic, one thread that waits 100 µs for
each read would fall behind 40,000 transfers a second with either, and far sooner with the runs. So give a node spare memory
for its filters; the cure beyond that is to make those reads side by side, and to merge the largest runs more eagerly.
[76](76-merge-old-runs-and-prefetch-reads.md) measured that, and did both.
