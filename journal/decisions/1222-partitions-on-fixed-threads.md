# 1222 Under a high load, partitions execute on fixed threads

**Status:** Current. It replaces the pool of [231](231-one-cheaper-execution-thread.md).

## The problem

After [1221](1221-quick-checksums-and-one-debit-rule.md) the passes still take 7 µs for a payment, and 1.2 to 2 for a transfer. At 100,000 payments or 500,000 transfers a second, that is most of the one thread,
which also has the lookups and the leaders' entries. Decision 231 had found no gain in sharing live epochs out. But its threads took any partition, so data moved between caches in each pass, and they slept between passes.

## The decision

- The core hands a pass to its host if the replicas that can run it have 256 transfers' work, besides the longest. A replica that waits for a message is no longer handed over.
- The host measures the CPU time of those passes. It keeps them on its own thread until they fill 55% of 20 ms. It then uses three threads, and from 180% up to eight.
  So the speed of the machine decides, and nothing spins at the usual rates. Our first form went by the clock, and six nodes on ten cores then woke helpers because they waited for a core.
- A partition stays with one thread. The caller takes over the partitions of a helper that has not begun, so a machine without a spare core loses little.
- A thread spins for 30 µs before it sleeps.

Results are joined in the order of the partitions, as before, so nothing depends on the threads.

## What each part gained

[step-cost](../experiments/step-cost/README.md) with `POOL=1`, which runs the server's pool, and with the number of threads forced. Times are by the clock, and include decoding the entries on one thread.
It had 2 million accounts and 60,000 open holds, on a Xeon. Each cell is one run.

| Threads; spin | A hold and its post, 250 an epoch, µs | A plain transfer, 1,000 an epoch, µs |
|---|---|---|
| 1 | 7.2 | 1.24 |
| 2; 100 µs | 5.0 | 0.84 |
| 3; none | 4.7 | 0.79 |
| **3; 30 µs** | **4.2** | **0.68** |
| 3; 100 µs | 4.1 | 0.66 |
| 6; 100 µs | 2.9 | 0.45 |

Three threads are 1.7 times as fast as one, and not three times. The partition of the busiest account has the longest share of each pass, and every pass waits for it.

## On a cluster: not shown yet

The one run on 32 cores had a host that withheld 4 to 10 of them, so it gives no verdict. Of 80,000 confirmed payments a second, 57,000 were answered, with execution 58% busy and each helper 19%.
At 40,000, with surges to 60,000, each helper was 10% busy. The thresholds of 55% and 180% are therefore reasoned, and not tuned.
