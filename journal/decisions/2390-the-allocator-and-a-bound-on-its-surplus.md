# 2390 A newer allocator, and a bound on what it keeps

**Status:** Current. It amends [61](61-allocator-keeps-freed-memory.md). A model made and measured it.

## The problem

A node held three times its heap, and crept upwards for hours ([operations-1870](../bugs/operations-1870-memory-still-grows-after-two-hours.md)). No table leaked. Reading mimalloc 3.3 showed three causes:

1. For objects of 84 to 512 KiB, each thread takes a page of 4 MiB for each class of size. We have 40 threads, and buffers of every such size.
2. Each thread searches the arena from its own place, in chunks of 32 MiB that are set apart by size. So a free slice that has never been touched is as likely to be used as one that has.
3. We had switched purging off, so nothing that was once touched ever went back.

## The allocators

One program was linked with the C library's allocator, and each node of one lab was started with another one preloaded. The lab made 5,000 confirmed payments a second for eight minutes, on three busy cores.

| Allocator | Nodes | Resident after 3 minutes, MiB | After 8 | CPU, s |
|---|---|---|---|---|
| mimalloc 3.3, as before | a1, which led, and b2 | 616, 614 | 692, 689 | 209, 168 |
| The same without its pages of 4 MiB | b1 | 449 | 500 | 154 |
| **mimalloc 3.7,** which has no such pages | a2, b3 | 495, 500 | 538, 519 | 153, 154 |
| jemalloc 5.4, which purges by itself | a3 | 342 | 356 | 175 |

jemalloc holds the least, but its node took 14% more CPU. mimalloc 3.7 also has safe calls for its options and its statistics, so the program no longer starts itself a second time, and can report its heap.

## The bound

The newer version removes the first cause only. Purging after a delay would remove the rest, but it runs on whichever thread allocates, and takes pages that are about to be reused, which is the stall that 61 found.
So the allocator only notes what is free. Once a minute, a thread of its own compares the resident memory with the heap's peak in that minute. It has the free pages returned if the surplus has grown by 256 MiB, or a quarter of the heap, over the least since the last return.
A steady node therefore seldom purges, and one that has had a peak shrinks within two minutes.

## Measured

[The long runs](../experiments/long-runs/README.md) check every answer and the final balances. None was wrong. The first two tables are from release builds on an idle machine with 32 cores.

| 40,000 confirmed payments a second for 12 s, on 3 million accounts, in turn | p99, ms | p99.9, ms | CPU for a payment, µs |
|---|---|---|---|
| Before | 23.3, 20.0, 18.2 | 29.4, 24.4, 22.3 | 284, 287, 281 |
| Now | 19.9, 19.0, 18.0 | 24.5, 23.1, 21.1 | 296, 284, 281 |

So it costs nothing that we can measure. Those runs are too short to include a return of memory, and **we have not timed one.**

| Confirmed payments, at 110,000 a second | 5 million | 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|---|
| The largest node without its filters, MiB | 994 | 892 | 915 | 939 | 945 | 925 |
| Its heap without them | 548 | 531 | 533 | 500 | 540 | 520 |
| The filters | 19 | 38 | 76 | 114 | 153 | 191 |

The six nodes returned memory six times in all.

A million open holds took the heap from about 100 MiB to 650, and the node to 850.

In a cut of 31 minutes, with two partitions and 9 million payments, only the archives and their indexes grew in the last third. The logs stopped at 1.3 GB in both sites, which is what is kept for an absent peer,
the fallbacks stayed at 150 MB, and the witness's log at 13 MB. With six partitions the logs would stop at three times that. We ended such a run at 1 GB, because our cores were too slow to get there.
