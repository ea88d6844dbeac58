# 13 Followers apply entries on worker threads, and huge pages are off

**Status:** Partly superseded by [113](113-deterministic-commit-in-epochs.md): every replica now executes its log on the event loop. Prefetching and the pace of checkpoints remain, and [61](61-allocator-keeps-freed-memory.md) keeps huge pages off. It superseded part of [11](11-event-loop-owns-sockets-and-retries-end-to-end.md).

- The event loop spent 16 µs on each transfer, where we had expected 2.5, largely to apply entries for partitions that it did not lead.
- A follower's entries are now applied on a worker thread, which cut p99 from 85.8 to 23.8 ms.
- We also prefetch each batch's accounts, turn huge pages off, and write checkpoints only a little faster than the log grows.

This overrules two choices in [11](11-event-loop-owns-sockets-and-retries-end-to-end.md): that one thread applies everything, and that a checkpoint
makes the partition copy pages. We had reckoned on 2.5 µs of the engine for each transfer. It was 16, beside 8 in the kernel.

Unless noted, each figure is one run at 40,000/s on the 32-core virtual machine, which was never wholly quiet.

## Cache misses: fetch a turn's accounts together
Finding an account was 18% of the engine under overload: three dependent misses in 1.5 GB. Looking up all of a batch's
accounts in one tight loop first lets the misses overlap. In a loop over 30 million accounts, a whole transfer went from
2.7-3.0 µs to 1.5-1.6 µs. Offered 130,000/s in alternating runs on another machine, the cluster answered 59,000, 98,000 and
91,000 a second before, and 108,000, 77,000 and 117,000 after. That host was contended, and the ranges overlap.

## Stalls of 100 ms: fresh memory
p99 was about 100 ms while the bare round trip's p99.9 was under 10. We blamed the disk, since leaders kept handing over with
"this disk is slow", and then our own process priority. A scheduler trace showed neither: the engines were *running*.
On this kind of machine the first touch of a huge page takes 2.3 ms on average, as the host must find it too.

| 3 million accounts, 8 s | p99 ms | p99.9 ms |
|---|---|---|
| As it was | 80 | 110 |
| The allocator never gives memory back | 82 | 142 |
| **No huge pages** | 27 | 46 |

So huge pages are off, at the price of slower lookups, and the engine avoids fresh memory. A row that changes while a
checkpoint holds its page is now kept aside (40 bytes) rather than the page copied (40 KB; 200 MB in a partition's first
second, by arithmetic).

## Five partitions in six are led elsewhere
At 30 million accounts the engine was still 98% busy, two thirds of that in our code, mostly applying for partitions that it
did not lead, which no client waits for.

| Option | |
|---|---|
| An engine for each partition | Several sets of peer connections and log writes, or a hand-over on every Raft message. Not built. |
| A lock around each ledger | The gateway's screening would block the engine behind a batch. Not built. |
| **Lend the ledger out** | Every 5 ms a follower's ledger moves to a thread of its own with the entries, and comes back. |

Nothing is shared, so the simulator runs the same code, with loans that last up to 20 ms. A question that finds the ledger
away waits for it, which is a few hundred microseconds.

| 30 million accounts | p50 ms | p99 ms | p99.9 ms | CPU µs | Loading the accounts |
|---|---|---|---|---|---|
| One thread (`43243db`, 45 s) | 17.3 | 85.8 | 124.5 | 285 | 39 s |
| Lending (`95b51ba`, 25 s) | 15.1 | 23.8 | 28.5 | 310 | 13 s |

## Checkpoints were ten times too eager
After the baseline, p99 was 16-18 ms in most seconds, and 20-25 ms for the first quarter of a minute after an import, while
six nodes wrote checkpoints to one disk at 48 MB/s each. A checkpoint is due only when the log has grown by its size, so it
need only keep up with the log. It is now written at the log's own rate and 4 MB/s more. Over those first 15 s, p99 was then
17.5 and 19.0 ms. That was not an alternating comparison.

Writing the log's files beforehand, so that a sync changes no metadata, gave 16.5 and 16.8 ms in runs between those two. We
left it out: it costs a gigabyte at each first start, and the log reuses its files anyway once it has grown to that size.

## What did not help
Commit `8b471a1` has the switches. Two runs each of 6 s, on 3 million accounts:

| | p50 ms | p99 ms | CPU µs |
|---|---|---|---|
| An entry at most every 500 µs (kept) | 13.8, 13.5 | 22.8, 22.1 | 299, 295 |
| … every 200 µs | 13.4, 13.0 | 21.6, 21.1 | 296, 297 |
| … every 1,000 µs | 13.8, 13.5 | 21.0, 24.3 | 296, 295 |
| A turn of the loop at most every 200 µs | 14.2, 13.7 | 20.5, 20.9 | 288, 284 |

The differences are within the noise. Half of the engine is now in the kernel, and a quarter is waking whoever it has
written to: about 16,000 writes a second, since nearly every turn has something for nearly every peer.
