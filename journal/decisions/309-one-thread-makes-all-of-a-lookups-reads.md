# 309 One thread makes all of a lookup's reads

**Status:** Current. It extends [258](258-shed-lookups-that-the-disk-has-no-time-for.md).

`cold-history` had a p99 of 7.8 ms on the empty ledger, 12.9 with time-ordered IDs, and 16.0 beside a flood of lookups ([290](../reports/290-speed-and-long-history-at-full-size.md)). It allows 1.2 times the first.

## Time-ordered IDs
We guessed that the index's merges were to blame. Each thread's count of reads and written bytes showed otherwise. These are for six nodes, at 13,000 transfers a second on two partitions.

| Seconds | Reads for lookups | The index wrote, MB/s | The log | Its blank segments |
|---|---|---|---|---|
| 6 to 11, "empty" | 0 | 1.4 | 15 | 1 |
| 36 to 46, "cold" | **0** | 1.6 | 17 | **19** |

A time-ordered ID reads nothing. But a log that has not had its first checkpoint has no segment to reuse, so all six nodes fill blank ones together, on the lab's one disk.
We blamed that. The run below filled them too, and passed, so the 12.9 was more likely the host, which had stalled that run for 187 ms. That is not proven.

## The flood
258 keeps a millisecond of the *index's* reads queued. Sixteen other threads read the decisions that it finds, outside that bound. At 3,000 reads a second they can put 5 ms before an fsync.

| Option | Why not, or why |
|---|---|
| Fewer threads | A distant disk needs many reads under way |
| A limit of their own, which adapts | A thread cannot tell its read's queueing from the disk's latency, and two limits add up |
| **A third step in the lookups' round, with its reads begun together** | One bound covers all, and a queue and 16 threads go. No lookup is shed after it has cost reads |

It costs a round that has an old ID one more wait for the disk, and one thread now does the work of all.
It recalled 160,000 to 230,000 decisions a second, with their IDs in memory and their records cached. We did not time the 16 threads.

## Measured
On `e16204be` and a quiet 32-core machine, the drill passed. A second's p99 was about 7.0 ms on the empty ledger, 7.4 when cold, and 7.8 beside the flood. That is one run, and the commit has other changes too.
Before it we had the figures of four runs on a busy machine, two of them with this change. Their p99 was noise. All missed the 50 ms for refusals, three at the mild overload that 258 describes, and one of each kind fell below 80% of the reads.
