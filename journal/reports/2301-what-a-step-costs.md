# 2301 What a step costs execution's thread

This is the count before and after [2300](../decisions/2300-cheaper-passes.md), which has each change's own gain. *Before* is `d7c7ee77`.

## The passes alone

The times are from [pass-cost](../experiments/pass-cost/README.md) with 30 million accounts, on an EPYC whose other cores were building. Each pair shared one core, so compare only within a row. Each cell is one run.

| µs | Before | After | Decode, split, vote, decide, finish: before | After |
|---|---|---|---|---|
| A hold and its post, 150 an epoch | 7.63 | **4.95** | 0.35, 0.48, 1.40, 2.53, 2.87 | 0.30, 0.41, 0.94, 1.64, 1.67 |
| ... with caps | 8.68 | **5.55** | 0.37, 0.50, 2.19, 2.57, 3.06 | 0.29, 0.42, 1.52, 1.60, 1.71 |
| A hold | 2.80 | **1.93** | 0.15, 0.23, 0.50, 1.01, 0.92 | 0.12, 0.19, 0.40, 0.60, 0.61 |
| A post, of 100,000 at once | 3.31 | **2.15** | 0.21, 0.21, 0.67, 1.02, 1.20 | 0.13, 0.18, 0.43, 0.74, 0.68 |
| A row of an ordered payroll | 0.91 | **0.79** | 0.03, 0.07, 0.26, 0.13, 0.42 | 0.03, 0.07, 0.25, 0.15, 0.30 |
| A plain transfer, 1,000 an epoch | 1.08 | **0.90** | 0.03, 0.06, 0.23, 0.38, 0.37 | 0.03, 0.05, 0.23, 0.29, 0.29 |
| ... 150 an epoch | 2.15 | **1.76** | 0.07, 0.11, 0.45, 0.73, 0.79 | 0.07, 0.11, 0.44, 0.54, 0.60 |
| ... 40 an epoch, on 1 million accounts | 2.09 | 2.03 | 0.11, 0.19, 0.44, 0.65, 0.71 | 0.12, 0.21, 0.49, 0.57, 0.64 |
| ... 5 an epoch, likewise | 7.92 | *8.64* | 0.54, 0.77, 1.75, 2.30, 2.57 | 0.63, 1.04, 2.06, 2.30, 2.61 |

The last row is a cost: an epoch's fixed work has grown by about 3.6 µs, from 40. The limit for a payment is [1.6 µs](1201-where-the-time-went.md), and for a transfer 0.5.

Callgrind counted the following, with 300,000 accounts and a simulated cache of 1 MiB. It takes a prefetch for an instruction, so it shows every miss and cannot show which of them overlap.

| Before, after | A payment | A hold | A post | A transfer |
|---|---|---|---|---|
| Instructions | 29,500, 26,900 | 14,800, 13,900 | 15,100, 13,500 | 7,700, 8,200 |
| Misses in reading | 115, 89 | 39, 31 | 71, 56 | 24, 24 |
| Misses in writing | 77, 69 | 42, 40 | 33, 32 | 21, 20 |
| Misses in the code | 16, 17 | 13, 14 | 3, 3 | 10, 11 |
| Mispredicted branches | 140, 130 | 64, 59 | 46, 45 | 30, 37 |

These were counted from the source, for a step with one leg on a node that is not its gateway's:

| | Before | After |
|---|---|---|
| Rounds | 4: the requests and three passes | The same |
| Check values of the step: in its entry, its two messages, its answer, the window and its hold | 5 + 6 + 2 + 1 + 1 for a hold, and 2 more for a post | 4 + 6 + 0 + 1 + 1, and 1 more for a post |
| SipHashes | 3 to place it, and for a post 1 of its basis | The same, but the basis is hashed with the hold |
| Encodings | Its decision, two notices twice each or two postings, and for a post its basis | Its decision, and two notices or two postings |
| Copies that outlive a function, of about 220 bytes | Its box, two messages, its answer, the window, and for a hold its row | The same without the answer |
| Allocations for a step; for a partition's epoch | 2; about 95 | None; about 35 |
| Sorts | Only among credits to an account that is nearly full, and members that are short of their caps | The same |

## On a cluster

Each row is one run of [speed.py](../experiments/speed/README.md) on an otherwise idle 32-core EPYC, with real fsyncs and a new seed. The two programs alternated, and differed only by this work. No answer was wrong, and no prompt hold expired.
These runs had only **the first four changes** of 2300's table.

| `bench --confirmed` | Program | Execution's threads on all six nodes, µs for a payment | Busy: leader, follower | Holds: p50, worst 10 s p99, ms | Withheld, s |
|---|---|---|---|---|---|
| 40,000 a second, 30 million accounts, 16 s | Before | 105 | 76%, 66% | 11.1, 24.3 | 3.0 |
| | After | **92** | 74%, 58% | 10.1, 22.0 | 5.1 |
| 40,000, 3 million, 12 s, under `perf` | Before | 101 | | 11.4, 21.3 | 0.8 |
| | After | **90** | | 11.5, 21.0 | 5.2 |
| 60,000, 3 million, 12 s | Before | 109 | 77%, 70%, and two helpers at 22% | 17.2, 72.4 | 2.9 |
| | After | **82** | 80%, 71%, and helpers at 7% or less | 15.5, 82.5 | 6.4 |

The cluster gains less than the harness at 40,000, because the epochs become smaller. At 60,000 the helpers hardly need to wake any more. The surges of that load still fill the machine, and its p99 is far from 20 ms.

With all nine changes, but still with chores, `cdf86ea9` had one run at each rate on 30 million accounts, with the probes on. It also has other work, and it did not alternate with the earlier program, whose figures are from another machine.

| Payments a second | Execution's threads, µs: before, after | Busy: leader, follower | Holds: p50, worst 10 s p99, ms |
|---|---|---|---|
| 40,000 | 100, **85** | 70%, 53% | 10.4, 23 |
| 60,000 | 104, **77** | | 15.8, 47, while the host withheld 14 s |

So on a real node the thread has 15 to 26% less to do, and **neither rate meets its latency target.**
