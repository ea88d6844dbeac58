# 203 Stalls of our own making, and how to tell them from the host's

**Status:** Current. It extends [61](61-allocator-keeps-freed-memory.md). The aim of no transfer over 20 ms is not met.

## The problem
Some transfers took over 20 ms in every run. We suspected checkpoints, the index's merges and the dedup window's swap, and `meridian bench` could not say.

## How we looked
`bench` now sets each stall beside the floor's probe, each core's stolen time and the machine's writes. A throwaway build also logged each turn over 4 ms,
each log write over 5 ms, and all background work, under `perf`. One run: a quiet 32-core machine, 30 million accounts, 40,000/s for 70 s.

| Seen | |
|---|---|
| 15,406 of 2.8 million transfers took 20 ms or more | The longest took 55 ms, at 4.4 s |
| At 4.4 s all six logs waited for 26 ms, and five loops then ran for 9 to 20 ms | Clearing new pages led their profile. The ID index's first memtable had no capacity, and doubles at 28,672 IDs. That is after 4.3 s, in all 36 replicas. The next doubling, at 8.6 s, had a stall too |
| 133 turns over 4 ms | Most of the longest had only 1 to 3 ms on a core, and no wait in the guest's run queue. The host had stopped the core, often as it woke another |
| 378 episodes of log writes over 5 ms | Many coincided with 3 to 11 fsyncs of archives. Replicas append the same bytes at the same time |
| Checkpoints ran for the first 41 s, because of the import | p99 by 10 s was 22, 17, 17 and 20 ms during them, and 17, 16 and 16 after |
| The dedup window's swap, the scrub, and deleting | We saw no stall that we could lay on them |

**Wrong guesses:** the window's swap, which is due at 4.9 s, and the checkpoints. The report itself blames the stall at 4.4 s on the host's disk, since the floor
stalled without a burst of writes. So its causes are hints.

## What we changed
| Change | Its own gain |
|---|---|
| The first memtable has its full size | It removes that doubling. Not measured alone |
| A thread touches up to 192 MiB of free memory, which the allocator will hand out next | In an import of 3 million accounts, the loops' page faults fell from 455,000 to 63,000. But it cost 250 to 400 MB and 4 to 6 µs a transfer, and saved no time. **Not kept:** [the patch](../experiments/warm-memory/README.md) |
| Each replica fsyncs its archive at places of its own | Not measured alone |
| Each page of accounts has its own overlay during a checkpoint | Not measured alone. By calculation the single overlay doubled to 10 MB in one step |

The one run after these changes shows nothing about the tail. The host took 10 of the 32 cores, and the median was 19.7 ms. The report then counts every late
transfer as unexplained, because it forgives only brief stalls.

## Not done
- **Disk bytes.** The archive's 1,110 bytes a transfer are six copies of records whose format is fixed. Checkpoints follow the log's length, so they shrink with it.
- Lookups still share a lock with the memtable's writer, and the scrub is still slower than the archive grows at full load.
