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
