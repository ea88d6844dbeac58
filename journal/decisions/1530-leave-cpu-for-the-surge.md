# 1530 Confirmed payments need CPU to spare for the surge

**Status:** Current. It amends [190](190-pacing-epochs-and-wake-ups.md) and [1240](1240-the-gateway-is-a-third-stage.md). [1533](../reports/1533-confirmed-payments-with-slack.md) has the result at full size.

The lab's whole machine was full in a surge, so no one thread was to blame. Epochs may now be 3 ms apart, execution's helpers sleep again after a surge, and the generator has fewer threads.
A return is offered to execution as a post is, and is now as fast. A thread for the gateway, and every change of scheduling that we tried, gained nothing that we could show.

## The problem

[1203](../reports/1203-the-redesigned-node-at-full-size.md) missed the 20 ms, and blamed two threads. Over HTTP/2 the nodes took 16 cores on average, **the generator 6.6** and the relay 0.8. That leaves 7 of 31 for half as many payments again.
The API's profile is flat: 26% kernel, 9% allocator, 4% copying, and no function of ours above 1.8%. So we looked for work that need not be done at all.

## Method

Each row is **one run** of `meridian bench --confirmed --protocol http --accounts 3000000 --seconds 12` on an idle 32-core EPYC virtual machine, with a new seed. A switch in the environment changed one constant, or a script set the threads' scheduling.
No run had a wrong answer, or let a prompt hold expire. *Withheld* is how long the machine's cores waited for the host's in the 30 s of a run. It moves the latencies more than most changes do, so **the CPU time is the evidence, and the latencies only a hint.**
Two of the twelve seconds are a surge's, so p99 is higher than in a long run.

## First machine

The program was `c4baa6b2` with returns offered.

| Change | µs for a payment | Holds: p50, p99, ms | Withheld, s | Verdict |
|---|---|---|---|---|
| None; the first with the probes, the last two with `perf` | 382, 393, 409, 396 | 25.0, 140; 18.0, 46; 15.5, 43; 13.3, 30 | 46, 16, 1, 1 | |
| **Epochs up to 3 ms apart, and not 2** | **374** | 12.1, 22 | 0.4 | Chosen |
| **6 threads in the generator, and not 11** | 409, and its own cores fell from 6.6 to **5.4** | 12.9, 26 | 1 | Chosen |
| Feeds are pushed every 8 ms, and not 4 | 401 | 17.5, 60 | 8 | No gain. We had expected pages to cost more than their items |
| A thread for the gateway | 402 | 14.2, 67 | 0.5 | No gain |
| Passes are shared out from a weight of 64, and not 256 | 418 | 15.7, 60 | 1 | Worse |
| The API works every 500 µs, and not 250 | 405 | 14.9, 32 | 0.6 | No gain: a busy round lasts that long anyway |
| At least 200 µs between replication's turns | 402 | 16.7, 66 | 8 | No gain |
| Short time slices for the threads that calls wait for, and a low priority for the store | 410 | 13.4, 59 | 1 | Replication waited 11 to 15% for a core, and not 18 to 20, but execution waited longer. It also needs `unsafe` |
| The same, with the feeds', the API's and replication's longer intervals | 398 | 12.6, 27 | 2 | |
| `SCHED_BATCH` for execution and the store | 398 | 16.9, 171 | 13 | No gain |
| `SCHED_IDLE` for the store, without the log | 422 | 14.4, 48 | 2 | No gain |
| A quarter of the cores for replication and the log | 409 | 15.3, 54 | 5 | Likewise moves the wait to execution |
| None, over gRPC | 374 | 11.7, 83 | 1 | The floor's p99.9 was 73 ms |

## Second machine

The program had the two chosen changes. Execution's helpers woke once the passes took 55% of a thread, and slept again below 45%. But shared passes take about half as much CPU again, so after one surge they stayed.
They then took 0.3 to 0.4 cores on each node, to relieve execution's own thread of 0.1.

| Helpers wake, sleep | Further change | µs | Holds: p50, p99, ms | Withheld, s |
|---|---|---|---|---|
| 55%, 45% | | 377, 378 | 23.3, 61; 16.5, 29 | 61, 29 |
| Never | | 354, 356 | 18.0, 52; 16.9, 34 | 41, 39 |
| 70%, 90% | None; the second with the probes | 354, 343 | 28.1, 240; 13.2, 22 | 82, 15 |
| | Epochs up to 2 ms apart again | 356 | 12.2, 22 | 6 |
| | One helper for the API, and not three | 357 | 14.3, 27 | 21 |
| | The API works every 600 µs | 352 | 15.9, 27 | 25 |
| | 4 threads in the generator, which then took 4.6 cores | 359 | 14.8, 30 | 22 |
| | Huge pages from the start | 345 | 12.1, 29 | 1 |
| | `SCHED_BATCH` for execution and the store | 329 | 11.2, 20 | 0.2 |
| 55%, 45% | gRPC, as the machine's first run | 387 | 17.2, 53 | 24 |
| 70%, 90% | gRPC | 332 | 14.3, 26 | 30 |
| | gRPC, 50,000 a second | 289 | 17.0, **223** | 30 |

The best run is also the one on the quietest host, and its threads waited for cores as long as the others' did, so we do not credit `SCHED_BATCH` with it. Without helpers the longer interval gains at most 13 µs, so most of its first gain was that the helpers slept more.

At 70% the helpers came too late for the surges of 50,000 a second: they hardly ran, and 66,000 attempts were retried. **We chose 60% and 75%,** which lie between the pairs that were run. It saves up to 23 µs.

The generator sends the same requests on the same schedule, and checks as much. With fewer threads it was late by 1.6 ms at p99, where the unchanged runs had 2.1 to 3.7. Six is a fifth of the cores. Four saved more, but were each 79% busy, which a surge would fill.

## Returns

A return looked up the hold, the post and its own key in turn, and each lookup waited for execution's thread. Nearly every return is its payment's first, so the gateway now offers it under that key, and execution finds the earlier steps in its dedup window.
Any other return is declined there, and takes the old steps. In 1203 a return took 2 ms more than a post at the median, and 5 more at p99. In all the runs above its median was within 1 ms of a post's, and mostly below it.

## What is left

A command waits for the end of execution's turn twice, on its gateway's node and on the leader. That was the longest phase for 42% of the slowest steps. To avoid it, the leader's queue would have to move to replication's stage, and the offers' checks off execution's thread. [1700](1700-executions-turns-stay-long.md) found that shorter turns only move that wait.
