# 231 Execution stays on one thread, and costs less

**Status:** In the product, but for its pool, which [1222](1222-partitions-on-fixed-threads.md) replaces. It replaces [183](183-replay-on-several-threads.md)'s pool. [232](232-short-queues-in-an-overload.md) has the overload.

- At 250,000/s the leader's execution thread was nearly full, so every small stall left a long queue.
- Executing a transfer now takes about 30% less time, with the same bytes and digests, and live epochs no longer wait for a pool.
- **The processor decides more than we did.** A Xeon had a p99 of 13 ms before any change. On the EPYC of our earlier figures, 20 ms is still missed.

## Where the time goes

Cores at 250,000/s over all six nodes, with the busiest thread in brackets, by [this script](../experiments/execution-at-speed/README.md). Both machines have 32 cores. Each column is one run.

| | Xeon, `5a08ca92` | Xeon, `31ca70d2`'s ledger | EPYC, `3a62a275` | EPYC, `31ca70d2`'s ledger |
|---|---|---|---|---|
| Accounts; seconds | 30 million; 14 | 3 million; 6 | 3 million; 5 | 3 million; 5 |
| Execution | 4.4 (0.87) | 3.7 (0.75) | 4.5 (0.85) | 5.1 (0.94) |
| Its pool | | | 3.2 | |
| API, which is the new one in the last three | 3.9 | 2.2 | 2.9 | 3.2 |
| Event loops | 2.6 (0.48) | 2.6 (0.49) | 2.5 (0.45) | 3.1 (0.52) |
| The generator's workers | 4.8 | 4.2 | 7.3 | 7.9 |
| p50, p99, ms | 6.6, 13 | 5.1, 7.4 | 23, 73 | 11, 19 |
| CPU for a transfer, µs | 46 | 37 | 58 | 52 |

That EPYC pair was the best. The old build's other run had a p99 of 837 ms, and the new one's had 102 on a busy host and 66 under the profiler. **With 30 million accounts the new build
collapsed,** to 180,000/s with a p99 of 11 s. The floor's median was 8 ms in that run, so the one disk was probably full: six nodes write about 750 MB/s to it.

## With every change

At `4b8f2b14` on the EPYC, one run each. None had an election or a violation.

| Rate; accounts; seconds | p50, p99, ms | CPU, µs | Floor p50, p99.9, ms | |
|---|---|---|---|---|
| 250,000/s; 30 million; 12 | 28, **758** | **60** | 4.7, 42 | The archive's appends took 2.1 cores, against 0.7 in the next row |
| 250,000/s; 3 million; 5 | 10.4, 18.8 | **52** | 3.4, 9.8 | The leader's thread was at 0.94 |
| 200,000/s; 30 million; 10 | 9.8, 15.7 | 63 | 3.5, 9.2 | |
| 150,000/s; 30 million; 10 | 10.6, **107** | 72 | 3.9, 131 | The host was busy |
| 40,000/s; a million; 6 | 5.7, 7.7 | **168** | 3.1, 5.0 | 1.86 floors, as before |

## The roofline

A transfer needs two index buckets, two rows and two slots of the dedup window, which is about 0.2 µs if the misses overlap. It writes about 300 bytes, and its checksums are a chain of
about 300 cycles. So we calculate 0.5 µs. The harness takes about 0.9 on the Xeon. A node's thread takes 2.4 there and 3.3 on the EPYC, with the gateway, 0.7 reads for each transfer, and
caches that 20 other busy threads share. The leader's takes 0.5 more. At 250,000/s there are 4.

## What each change gained

[The harness](../experiments/execution-cost/README.md) on the Xeon, at 450 transfers an epoch. Times are medians of three with 10 million accounts, with all builds run side by side. Each row includes those above it.

| | Instructions | ns, quiet | ns, beside compilers |
|---|---|---|---|
| Before | 8,020 | 1,302 | 2,253 |
| Postings and decisions written straight into their frames, and an epoch's CRCs together | 7,190 | | 1,938 |
| No atomic operation to change a row | 7,260 | | 1,966 |
| Lists sized in advance, and one bounds test for a packed row | 6,710 | 1,052 | 1,845 |
| One search of the index, if the prefetched row has the right ID | 6,250 | 1,000 | 1,870 |
| Hints for a member's sums and feed | 5,860 | 960 | 1,738 |
| A map for the skip links that can be prefetched | | | 1,526 |

The last column is noisy. In another series the second row gained nothing and the third 14%, and in a third the last row gained 5%. A leader's further work fell from 277 to 231 ns.
Prefetching for balance reads and the gateway's lookups was not timed alone.

A record now gets its CRC when its epoch ends. A bit that flips before that changes the epoch's digest, which is compared before the record can reach the archive. The writer of
postings lists their fields a second time, which [181](181-one-sweep-over-a-nodes-partitions.md) refused, so a test compares it with the derived encoding.

## The pool

Rayon's scope made execution run one chore and wait for five helpers, each of which first needed a core. At 350,000/s on a partly busy machine, 21 helpers were waiting for one on average.
Now a chore owns its replica, execution takes whatever has not begun, and each taker wakes one more helper. On a starved machine that cut the waiting helpers from 26 to 2.

| EPYC, one run each | p50, p99, ms | CPU, µs |
|---|---|---|
| 250,000/s, sharing out entries from 48 transfers | 15, 39 | 61 |
| ... from 256, as before | 11 to 16, 19 to 102 | 52 to 54 |
| **... never** | 12, 26 | 52 |
| 320,000/s, from 256 | 27, 87 | 47 |
| **... never** | 34, 127 | 44 |

The peak rate was 344,000/s either way. Only full entries, as in an import, are now shared out. That gives up a little near the peak. With a machine for each node the pool may pay sooner; we did not measure that.

## What failed, and wrong guesses

| Idea | Result |
|---|---|
| The pool spins three cores away | In part. It did real work too, and its larger harm was the waiting |
| Pacing execution's turns, at 250 µs | 0.9 µs saved for 0.5 ms of the median on the Xeon, and worse on the EPYC |
| Epochs of up to 4 ms | 1 µs saved, with a median of 16 ms |
| The feed's CRC from tables; prefetching through the library's map | No gain |
| Huge pages; building for x86-64-v3; fat LTO | 3%, 1% and 6% in the harness. None was adopted, or tried on the EPYC |
| The gateway or the archive's records on threads of their own | **Not built.** A posting's offset goes into its row, so execution must know each record's length. The gateway would still ask execution for every owner, ID and balance |

## The next levers

On the EPYC over a third of the leader's thread waits for memory, so huge pages for the accounts alone come first. Next is packing and checking the receipts on another thread, which is most of the leader's extra work. With 30 million
accounts the disk comes before both, and [182](182-pack-receipts-and-keep-their-bodies.md) has the lever for that.
