# 2331 The pace of epochs, the API's interval and the build stay as they are

**Status:** Current. It follows [the table](../reports/2330-where-a-payments-time-goes.md), and concerns everything on a payment's way except the passes. The product did not change, and the designs are [patches](../experiments/speed/README.md).

**Nothing here brought a hold's median to 8 ms, its p99 to 15, or a payment to 220 µs.** Faster epochs gain 0.3 to 1.2 ms in the best seconds, and cost about 25 µs. Later helpers for the API save 4% over HTTP/2, and are ready as a patch.

## The problem

Most of a hold's 10.5 ms grows with the size of its epoch: the wait for the epoch, the bytes to send and to write, the turns of execution and the replies. An epoch begins about every 3 ms (calculated).
[1700](1700-executions-turns-stay-long.md) found that more epochs only fill the leader's execution. Our guess was that with cheaper passes, and a leader that hurries only while it has executed all that is committed, half the interval would save 2.4 ms (calculated). **That guess was wrong.**

## Method

[`alternate.py`](../experiments/speed/alternate.py) changes all nodes' design once a second, in a shuffled order, and leaves out the seconds of a surge and the one after. The program had the first batch of the cheaper passes, and 3 million accounts on a 32-core EPYC.
**The host withheld one to two cores throughout these runs,** so the medians of latency are mostly its noise, and each design's best second is given too. Like designs differ by about 5 µs. No run had a wrong answer or an unanswered request, or let a prompt hold expire.

| Design | What it changes |
|---|---|
| `FAST=n` | While a log has 64 of weight waiting and no committed epoch waits for the leader's execution, the interval is an nth of the turnaround, and not a third. With `BEHIND=1`, one epoch may wait |
| `API_US=n` | The API's long interval, which is 1,500 µs |
| `FEED_STRIDE=2` | Live feeds are pushed every 8 ms, and not 4 |
| *All three* | `FAST=6 API_US=750 FEED_STRIDE=2` |

Each cell has the number of seconds, and then their medians: p50 (that of the best second), p99 in ms, and µs for a payment.

| Design | 37,800 a second. Seed 1578873686, 243 s withheld | 59,600 a second. Seed 1384726855, 278 s withheld | 250,000 plain. Seed 2297448534, 52 s withheld |
|---|---|---|---|
| **Unchanged** | 6: 10.4 (9.8), 17.4, 301 | 5: 38 (17.3), 543, 248 | 6: 16.0 (14.3), 27, 53 |
| `FAST=5` | 6: 13.9 (10.1), 23.3, 298 | 2: 18 (14.4), 52, 241 | 5: 17.2 (13.6), 73, 55 |
| `FAST=8` | 5: 10.7 (9.8), 17.5, 317 | 5: 45 (14.5), 313, 252 | 5: 16.5 (13.0), 34, 54 |
| ... and `BEHIND=1` | 6: 10.8 (9.4), 17.8, 332 | | |
| `API_US=750` | 4: 16.4 (9.8), 29.0, 304 | 7: 36 (13.9), 195, 243 | 5: 16.0 (14.3), 30, 54 |
| `FEED_STRIDE=2` | 3: 11.2 (10.6), 18.2, **293** | 4: 16 (13.7), 26, **236** | |
| All three | 8: 10.8 (9.5), 18.9, 324 | 3: 18 (17.7), 28, 247 | 5: 15.7 (13.4), 42, 55 |
| Execution, the API and replication each keep to one core | 5: 13.9 (10.1), 22.1, 298 | 4: 16 (13.8), 25, 233 | |
| ... and all three | 7: 10.9 (8.9), 20.7, 322 | | |
| Each node keeps to four cores | 7: 10.7 (10.2), 18.8, **276** | | |
| Execution yields its core after it has woken replication | 7: 11.1 (10.2), 19.3, 299 | | |
| Always three threads for the passes | | 5: 21 (14.8), 31, 264 | |
| A turn also ends after the votes | | 3: 16 (14.3), 25, 238 | |

The second run fell behind in its surges of 95,000 a second, by up to 28 s, so its latencies say little. The next one began from *all three*.

| 37,900 a second. Seed 883552513, 191 s withheld | | The leader's execution, % |
|---|---|---|
| Unchanged | 6: 10.4 (9.7), 17.9, 303 | 68 |
| All three | 6: 11.8 (9.2), 20.2, 328 | 72 |
| ... with `API_US=400` | 6: 10.6 (9.4), 17.4, 330 | 73 |
| ... and the API wakes no helper for a backlog | 6: 11.8 (9.3), 19.3, **316** | 71 |
| ... and no pass is ever shared out | 6: 11.8 (9.5), 20.4, 322 | **68** |
| ... and always three threads for the passes | 5: 11.1 (10.7), 17.6, 374 | 67 |
| ... and a turn also ends after the votes | 7: 11.1 (9.9), 18.4, 329 | 75 |
| ... and a turn ends for 16 answers, and not 64 | 8: 11.3 (9.5), 18.4, 321 | 73 |
| ... and execution keeps its own thread from 30% busy, and not 60 | 5: 12.8 (10.6), 20.9, 327 | 72 |

These are whole runs at 40,000 a second, in their order. The first four had one million accounts for 11 s and the old passes, and the others 3 million for 12 s.

| Program | Seed | Withheld, s | Holds: p50, p99 | Worst step's p99 in the worst 10 s | µs |
|---|---|---|---|---|---|
| Thin link-time optimisation, as it ships | 3190751902 | 15 | 12.7, 30.5 | 32.7 | 300 |
| Fat, with one code unit | 68407644 | 22 | 12.9, 24.4 | 26.1 | 285 |
| Thin | 4158844283 | 0.9 | 10.4, 18.5 | 18.8 | 281 |
| Fat | 2504983889 | 4.9 | 10.4, 19.2 | 19.6 | 275 |
| All three | 866508841 | 21 | 9.5, 16.8 | 17.0 | 301 |
| Unchanged | 504547309 | 39 | 12.3, 28.9 | 29.7 | 278 |

The last pair looks like a gain of 3 ms, but the host starved the unchanged run: its generator was twice as late.

## A second look, with both batches of the cheaper passes

The program was `cdf86ea9` with the knobs, on one million accounts. `HELP=5` wakes a helper of the API only for five time slices of backlog, which is a millisecond, and not for one. The cells are as above, and no answer was wrong.

| Design | gRPC, 37,800. Seed 775131938, 86 s withheld | HTTP/2, 37,900. Seed 1191720516, 95 s withheld | 250,000 plain. Seed 2718658600, 3 s withheld |
|---|---|---|---|
| Unchanged | 6: 12.6 (10.6), 22.2, 313 | 9: 13.0 (10.2), 19.9, 332 | 6: 12.7 (12.3), 20.3, 53 |
| `HELP=5` | 8: 11.3 (10.2), 21.3, 311 | 6: 13.4 (10.6), 20.6, **318** | 5: 12.5 (11.9), 19.9, **51** |
| `FEED_STRIDE=2` | 6: 11.6 (10.7), 19.2, 326 | 9: 14.7 (13.4), 23.0, 329 | |
| `FAST=6 API_US=750` | 6: 11.8 (9.4), 19.4, 342 | | |
| `FAST=8` | | | 5: 12.6 (12.6), 21.1, 55 |

## The verdicts

| Option | Verdict |
|---|---|
| Faster epochs, and a shorter interval for the API | No. The best seconds gained 0.3, 0.5 and 1.2 ms for 23 to 29 µs, and the median second gained in only one run of three. The logs' threads woke 1.6 times as often, and waited for a core 15 to 19% of the time, and not 10. At 250,000 plain transfers a quiet run showed no gain. **With confirmed payments the designs never alternated on a quiet host** |
| Fewer helpers for the API | **Worth taking, and not yet in the product.** `later-helpers.patch` is `HELP=5`. It saved 4% over HTTP/2 and at 250,000 plain transfers, and nothing clear over gRPC. The latencies were within the noise. Floods and twelve nodes were not run with it |
| Feeds every 8 ms | No. It seemed to save 8 and 12 µs, but the second look found nothing, as [1530](1530-leave-cpu-for-the-surge.md) had. It delays every feed by up to 4 ms |
| Fat link-time optimisation | No. It saves 2 to 5% of the CPU and no latency. Its build took 14 minutes on a busy machine, most of them on one core. [The guided build](1202-a-build-guided-by-a-profile.md) gains more |
| A core for each busy thread | No. We had guessed that the waits for a core cost a hold 1 ms, and no such gain showed |
| Four cores for each node of a lab | No. It saves 25 µs, which we put down to warmer caches, but the product would be no better. It suggests that a twelfth of the CPU is the lab's doing |
| Direct I/O for the log | No. In [a probe](../experiments/speed/direct.c) with four writers on a busy machine, 68 KiB took 428 µs as the log writes them, 419 directly, and 411 with `O_DSYNC` too. It saves 30 µs of CPU for a write, which is about 1 for a payment |
| A more punctual relay | Not built. The relay adds about 0.2 ms to each crossing (calculated from its rounds). The floor would fall as much as the holds, and the product would be no faster |
| A shorter way for posts and voids | Not built. They race with the hold's expiry and with each other, so they need their place in the payer's log. Their phases are a hold's |
| Leaders on several machines | Not built. The leader's execution is only 14 points busier than a follower's, and each epoch would need another hop ([114](114-all-leaders-on-one-machine.md)) |

## What stands in the way

- **No large cost is left outside the passes.** Sending and waking are a quarter of the API's time and a third of replication's, at about one write for each call and 23 packets for each epoch. The largest part of our own is the live feed, with about a third of the API's thread, spread over a dozen functions.
- **An epoch's fixed cost sets the pace.** Going from about 300 to 480 epochs a second took 25 µs for a payment, which is 5 ms of CPU for each further epoch over all nodes (calculated). So the median and the CPU cannot both be bought with the pace.
- **A write takes 1 ms in the lab, and 0.4 in the probe.** Seven processes share one disk with one queue, and more epochs lengthen the waits there.
- **The measurements are coarser than the gains.** The host withheld over 5 s in 16 of the 23 runs here and in the table, and the changes that remain are worth 1 to 4% each.
