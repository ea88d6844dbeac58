# 258 Shed the lookups that a disk has no time for

**Status:** Current. It extends [76](76-merge-old-runs-and-prefetch-reads.md), and measures [213](213-time-ordered-ids-skip-old-runs.md) on a cluster.

## The problem
Lookups already took turns by member, and expired after 250 ms. But nobody told the gateway. The call went on waiting for up to 1.5 s, was sent again every 200 ms, and took
room from other members' calls. A round also gave the disk the reads of 32 lookups at once, which is 37 ms at 3,000 a second, and the log's fsync waited behind them.

## The model
`meridian drill cold-history` gives the nodes no memory for filters, so that after a minute a random ID costs 3.7 reads, as it would after a month. The lab's disk then makes
3,000 reads a second, one after another, and caches nothing. An fsync waits for the reads before it, but uses none of the 3,000, which is kinder than a cloud disk.

## What was built
| Change | Other options, and why not |
|---|---|
| A queue that has stood for 83 ms sheds whatever has missed its turn for 2 ms | A fixed queue of 16 cost a healthy cluster a p99 of 125 ms. Staying in the shedding state for a while would keep refusing batches on a disk that is mostly idle |
| A shed lookup goes once to another replica, and those take turns | Spreading every lookup adds a hop where memory would have answered. Asking all six delays the refusal |
| Then the call gets `retry`. A chain keeps the transfers before the refused one | Cutting the chain, as for a foreign account, has the API send the rest again at once. The simulator rejected that short reply: seed 1 of `expired_lookups_double_nothing` |
| A resend joins the waiting lookup, which is now keyed by its call and its ID | A second map would cost every transfer a hash |
| A round halves when its reads wait 1 ms for each other, and grows by 1% otherwise | Timing the whole round shrinks it to one lookup on a distant disk that could do many at once. Growing by one lookup made every other round too long |

## Measured
One run of each at 40,000 transfers a second, with a million accounts, on a 32-core machine. "Before" has the shedding, the passing on, the refusals and the short rounds taken out.
We did not measure those four apart. Times are in ms.

| | Before | After, with the first rule for rounds |
|---|---|---|
| CPU time stolen by the host | none | 117 s |
| p99, empty ledger | 7.4 | 8.5 |
| p99, cold, time-ordered IDs | 7.1 | 23.8 |
| p99 beside one member's 40,000 lookups a second | 34.8 | 29.1 |
| Random IDs answered a second, where the reads allow about 4,850 | 2,281 | 6,971 |
| p99 of those that were answered | 9,620 | 23.7 |
| p99 of the refusals | 516 | 15.6 |

The first two rows of latency use the same code in both columns, so we put the 23.8 down to the host.

**6,971 was more than the reads allow, and so a fault of the drill.** One in sixteen IDs of 128 random bits passes for a UUIDv7 of the far future, and needs no read. Without those 2,500 it is
91% of the limit. The drill now sends UUIDv4s. Two small runs on a busy machine, with one partition, then gave:

| Rounds grow by | Offered | p99 cold, and beside the flood | Share of what the reads allow | p99 of the refusals |
|---|---|---|---|---|
| One lookup | 15,000 | 11.2, 15.2 | 96% | 52 |
| 1% | 10,000 | 10.9, 12.2 | 91% | 109 |

Both miss the drill's 50 ms for refusals. We think that a mild overload lets the queue run empty now and then, after which it takes 83 ms to stand again.

The load generator's `--ids ordered` drew each ID from the clock, so its threads disagreed about the IDs that they resubmitted. They now follow from the seed and one shared time.
