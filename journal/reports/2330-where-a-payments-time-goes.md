# 2330 Where a confirmed payment's time goes, with both sites up

**A hold takes 3.4 floors, and the longest phase is only a fifth of that.** Most phases grow with the size of an epoch, and epochs are large because the leader's execution is three quarters full.

The machine was an idle 32-core EPYC with one disk and real fsyncs. Both programs were built for release with [the probes](../../testing/time/README.md), and [`speed.py`](../experiments/speed/README.md) ran them in turn.
*Release 9* is `ee03c792`, and *before* is `d7c7ee77`, on which this work began. Every run is listed, each with a new seed. None had a wrong answer or an unanswered request, or let a prompt hold expire.
Times are in ms. *Withheld* is the time for which the cores waited for the host.

| Run | Program | A second | Accounts, seconds | Seed | Withheld, s | Floor | Holds: p50, p99 | Worst step's p99 in the worst 10 s | µs for a payment |
|---|---|---|---|---|---|---|---|---|---|
| 1 | Release 9 | 40,000 | 30 million, 20 | 1913942505 | 0.8 | 3.2 | 11.5, 19.9 | 21.3 | 307 |
| 2 | Before | 40,000 | 30 million, 20 | 2963936451 | 0.7 | 3.1 | 10.4, 18.5 | 19.4 | 299 |
| 3 | Release 9 | 60,000 | 30 million, 20 | 340354503 | 1.3 | 3.3 | 15.4, 37.2 | 51.9 | 265 |
| 4 | Before | 60,000 | 30 million, 20 | 1922189264 | **109** | 5.7 | 42; 10,491 | 11,447 | 295 |
| 5 | Release 9, with `perf` | 40,000, HTTP/2 | 3 million, 12 | 2573688023 | **41** | 4.6 | 24, 342 | 529 | 376 |
| 6 | Before, with `perf` | 40,000 | 3 million, 12 | 958837364 | **51** | 4.5 | 22, 47 | 54 | 349 |
| 7 | Release 9, with `perf` | 40,000 | 3 million, 12 | 2240206365 | **19** | 3.8 | 18, 38 | 46 | 354 |
| 8 | Before | 250,000 plain | 3 million, 12 | 3191025820 | **34** | 5.8 | 31; 2,030 | 2,105 | 58 |

The host starved runs 4 to 8, so only their profiles' shares are used.

## The phases of a hold

The limit is the floor: a bare round trip through the lab's link and one small fsync, measured beside the load. *Typical* is the mean of the holds between p40 and p60. Posts were within 0.1 ms of it.

| Phase | The limit | Run 1: typical, slowest 1% | Run 2: typical, slowest 1% | Run 3: typical, slowest 1% | It waits for |
|---|---|---|---|---|---|
| To the gateway | | 0.91, 1.34 | 0.89, 1.34 | 1.03, 1.91 | The API's interval |
| To the leader's queue | | 1.98, **5.26** | 1.78, **4.57** | 3.01, **34.0** | Two turns of execution, and the link for half of the calls |
| Awaiting an epoch | | 1.24, 2.24 | 1.14, 2.05 | 1.39, 1.00 | The pace of epochs |
| To the last voter's write | 1.4 | 2.35, 3.32 | 2.18, 3.65 | 2.88, 4.20 | The link, and four threads |
| Its fsync | 0.4 | 1.12, 1.77 | 1.01, 1.57 | 1.42, 1.71 | One disk with one queue, which seven processes share |
| Until the commit is heard | 1.3 | 1.71, 3.17 | 1.56, 2.69 | 2.28, 4.80 | The link for half of the calls, and a turn of execution |
| Execution | | 1.69, 3.59 | 1.42, 3.32 | 2.72, **14.2** | Two passes over the whole epoch |
| To the client | | 0.50, 0.84 | 0.46, 0.84 | 0.70, 1.81 | One write for each connection, in series |
| **In all** | **3.1** | 11.5, 21.5 | 10.5, 20.0 | 15.4, 63.6 | |

An entry was committed at half of the nodes after 4.8, 4.4 and 6.1 ms. Of the slowest 1%, 53, 42 and 51% waited longest to reach the leader's queue, and in run 3 another 44% waited longest for a follower's execution.

## The threads

This is run 2, and the last column is from runs 5 to 7. A thread that is neither busy nor waiting for a core is asleep, and waits for input.

| | µs for a payment, all nodes | The leader: % busy, % waiting for a core | A follower | Wake-ups in a ms | Of its time: sending, waking, the allocator, copying, % |
|---|---|---|---|---|---|
| Execution | 100 | 77, 0 | 63, 1 | 1.3 to 1.5 | 0, 7, 8, 4 |
| API and gateway, with helpers | 84 | 52, 5 | 53, 6 | 1.1 | 21, 6, 8, 3 |
| Replication | 46 | 43, 9 | 26, **15** | 2.5 to 3.6 | 19, 15, 10, 8 |
| The archive and the rest of the store | 42 | 22, 5 | 23, 5 | 0.4 | |
| The log | 12 | 10, **10** | As the leader, on a voter | 1.5 | |
| Receipts | 6 | 24, 6 | | 0.6 | |
| The generator; the relay | | 4.9 and 0.9 cores | | 27; 12 | |

**The profiles are flat.** No function of ours had over 2.3% of the API's thread, or over 1.4% of replication's. Execution's largest were `Books::decide` with 4.6%, `release_room` with 4.2, `book` with 3.5 and `AccountTable::prefetch` with 3.3.

## After the passes became cheaper

The program was `cdf86ea9`, with the probes on and [unused knobs](../experiments/speed/README.md). Each row is one run on 30 million accounts for 20 s, with no wrong answer.
It was another machine, and **its memory had not been touched first,** which may be why the log and the store took 17 µs more and an fsync half as long again. So only execution's figures compare well.

| A second | Seed | Withheld, s | Floor | Holds: p50, p99 | Worst step's p99 in the worst 10 s | µs in all | ... for execution | Execution, % busy: the leader, a follower |
|---|---|---|---|---|---|---|---|---|
| 40,000 | 2170944873 | 0.6 | 3.1 | 10.4, 20.9 | 23.3 | 305 | **85,** where run 2 had 100 | 70, 53 |
| 60,000 | 597607969 | 14 | 3.6 | 15.8, 36.5 | 47.2 | 255 | **77,** where run 3 had 104 | 80, 69 |

| Typical, slowest 1% | To the gateway | To the leader's queue | Awaiting an epoch | To the voter | Fsync | Commit heard | Execution | To the client |
|---|---|---|---|---|---|---|---|---|
| 40,000 | 0.89, 1.94 | 1.56, 5.95 | 1.12, 1.78 | 2.18, 3.24 | 1.55, 2.06 | 1.44, 4.54 | 1.19, 3.85 | 0.46, 0.89 |
| 60,000 | 1.09, 1.67 | 2.67, 21.5 | 1.48, 1.40 | 3.20, 7.60 | 1.93, 8.23 | 2.30, 3.71 | 2.37, 6.80 | 0.75, 1.25 |

At 40,000 the three phases that wait for execution are 0.6 ms shorter together, and the slower fsync took that back. [2331](../decisions/2331-the-pace-and-the-build-stay.md) has what else was tried, and what stands in the way.
