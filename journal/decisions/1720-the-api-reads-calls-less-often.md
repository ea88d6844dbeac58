# 1720 The API reads calls less often while many are running, and replies wake it

**Status:** Current. It amends [190](190-pacing-epochs-and-wake-ups.md).

While a node runs 16 calls or more, its API's thread sleeps for up to 1.5 ms between rounds, and not 250 µs. Replies end that sleep.
In **one short run** a plain transfer then took 133.5 µs, where the target is 140. **250,000 plain and 50,000 confirmed a second still miss their 20 ms,** and nothing else that we tried gained clearly.

## The problem

A plain transfer took 153 µs at 40,000 a second ([1533](../reports/1533-confirmed-payments-with-slack.md)). A third of that was the API's thread, and almost half of this was sending and waking.
Each of its rounds also wakes execution, and sends the leader a packet. An epoch begins only every 2.4 ms or so, so most of those packets just wait there.

The profiles have no large item. They come from a very busy machine, so only their shares count. With confirmed payments over HTTP/2, the allocator took 8% and copying 7%, and no caller of either had over 0.5%.
The largest function of JSON had 0.3%, and the receipts' thread 1.6%. The archive's thread took 16% with plain transfers.

## Method

Each row is **one run** of `meridian bench --accounts 3000000 --seconds 10` on an idle 32-core EPYC virtual machine, with a new seed. [Variables](../experiments/runtime-switches/README.md) chose the design, and every such run is listed.
No run had a wrong answer, or let a prompt hold expire. *Withheld* is how long the machine's cores waited for the host's. Rows are numbered in the order in which they ran.
**Like runs differ by up to 8% in CPU,** partly because a checkpoint falls in some of them. For confirmed payments p99 is that of the worst step.

## First machine, with the code unchanged

| Run | Load | Change | µs | p50, p99, ms | Withheld, s |
|---|---|---|---|---|---|
| 1, 9, 13 | 40,000 plain | None; the second with `perf` | 154.8, 159.7, 167.4 | 6.3, 9.0; 6.5, 10.0; 6.7, 9.4 | 0.1, 0.1, 0.6 |
| 5 | | **The API works every 600 µs** | **142.4** | 6.8, 9.4 | 0.1 |
| 6 | | An epoch waits for 64 transfers, and 2.5 are in flight and not 3 | 146.8 | 7.2, 10.1 | 0.1 |
| 10 | | At least 150 µs between the event loop's turns | 161.6 | 6.6, 9.2 | 0.2 |
| 11 | | Execution packs the receipts itself, and huge pages are always on | 158.4 | 6.5, 9.1 | 0.1 |
| 2 | 250,000 plain | None | 59.8 | 13.4, **212,** with 188,626 retries | 0.2 |
| 7 | | Execution's helpers wake at 30% and sleep at 40%, and not 60 and 75 | 62.3 | 13.8, 22.6 | 0.3 |
| 8 | | Epochs up to 2 ms apart, and not 3 | 59.4 | 12.4, 20.8 | 0.5 |
| 3 | 50,000 confirmed | None | 282.6 | 13.1, 25.2 | 0.3 |
| 4 | | The helpers wake at 40% and sleep at 55% | 329.0 | 13.4, 24.9 | 0.4 |
| 12 | 40,000 confirmed, HTTP/2 | None | 357.9 | 11.8, 20.3 | 0.6 |

Run 2 was the first to use much of that machine's memory, and so was run 1 below. We suspect the first touch of it ([292](292-huge-pages.md)), but traced neither.

## Second machine, with the long interval

The probes were compiled in, and off. Two longer runs in between belong to [1700](../decisions/1700-executions-turns-stay-long.md).

| Run | Load | Long interval | Further change | µs | p50, p99, ms | Withheld, s |
|---|---|---|---|---|---|---|
| 2 | 40,000 plain | None | | 168.6 | 7.0, 12.3 | 0.3 |
| 3 | | 1 ms | | 155.8 | 7.6, 12.0 | 0.3 |
| 4 | | 1 ms | Separate cores | 158.6 | 7.9, 13.1 | 0.4 |
| 5 | | 1 ms | Replies end no sleep before 600 µs | 146.3 | 7.5, 13.1 | 0.2 |
| 12 | | **1.5 ms** | | **133.5** | 7.3, 10.6; p99.9 12.5 | 0.2 |
| 8 | 250,000 plain | None | Epochs up to 2 ms apart | 60.4 | 15.1, 29.6 | 8.2 |
| 1, 6 | | 1 ms | The same | 64.4, 59.3 | 21.6, **276,** with 358,144 retries; 13.6, 22.1 | 14.1, 2.5 |
| 7 | | 1 ms | The same, and separate cores | 58.7 | 14.4, 26.3 | 5.7 |
| 11 | 50,000 confirmed | None | | 298.8 | 14.9, 29.0 | 9.7 |
| 9 | | 1 ms | | 280.8 | 14.2, 25.6 | 3.7 |
| 10 | | 1 ms | Separate cores | 276.0 | 12.9, 23.3 | 0.7 |

Run 12 came five minutes after runs 2 to 5, and the floor's p99.9 had fallen from about 7 ms to 5. So **its 35 µs overstate the gain.** Beside the first machine's best unchanged run it is 21.
The long interval costs 0.3 to 1 ms at the median. At the higher rates the host disturbed the runs without it most, so they show only that it does no great harm.
**1.5 ms was not run with those rates,** nor with 30 million accounts, nor any long interval with 40,000 a second over HTTP/2.

## The options

| Option | Verdict |
|---|---|
| A longer interval at all times | No. Replies would wait too, and so would a lone client that waits for each answer |
| **A long one from 16 running calls on, which replies end** | Chosen. A node has about 40 at the contract's rate |
| Replies wait for a least interval | Perhaps 9 µs at 1 ms, which is within the noise. It is one more constant |
| Fewer epochs | About as much delay for less gain |
| Epochs up to 2 ms apart | 20.8 ms on one machine and 22.1 on the other, where 1533 had 22.7. Not proven, and [1530](1530-leave-cpu-for-the-surge.md) chose 3 for the surges |
| Earlier helpers | Holds' p99 fell from 25.2 to 22.2 ms, but returns' did not, and a payment cost 46 µs more. The late helpers of 1533 are not the cause of the miss |
| Each stage on its own third of the cores | We had guessed that replication waits for a core because Linux wakes it on execution's. It still waited 16 to 18% of the time, and not 19 to 22, so that is not the main cause. The one better run had the quietest host |
| One code unit | Not measured. Its build had not ended after 290 s, beside the usual one, which took 230. Fat link-time optimisation took 567 s in 292 |
| `panic = "abort"` | Not possible. The store catches its own panics, because some mean damage that it can repair |

## What stands in the way

- **250,000 a second** takes 23 of 31 cores, of which the generator has 7. Execution and the API are each about 60 to 77% busy on every node.
- **50,000 confirmed:** the leader's execution is 80% busy on average, so a surge fills it. More threads for the passes do not shorten its turns enough.
- Replication and the log wait for a core for up to a fifth of the time. We do not know why.
- The one broad gain that is left is [the guided build](1202-a-build-guided-by-a-profile.md), with up to 8%.
- Not run, for lack of time: a core of its own for each busy thread, and waking execution only after the peers' sockets have been written.

## At full size

In [the final runs](../reports/1890-the-final-figures-of-release-9.md) a plain transfer took 120 to 132 µs. On a quiet host its p50 was 6.8 ms and its p99 9.6, where 1533 had 153 µs, 6.2 and 8.7.

**The long interval cost a lone site its slack,** so `ebe4a2e0` keeps the short one while a site serves alone. The two ran on different machines, and not in turn.

| | The long interval, one run | The short one, three runs |
|---|---|---|
| `site-loss`: p50 of the run; p99 of the first 10 s, ms | 14.6; 19.1 | 13.8 to 13.9; 16.7 to 17.1 |
| ... µs for a transfer | 180 | 186 to 189 |
| `link-cut`: p99 was back under 20 ms after, s; the limit is 3 | **7** | **4,** 1, **4** |

So it helps, but `link-cut` still misses in two runs of three. We did not trace those seconds.
