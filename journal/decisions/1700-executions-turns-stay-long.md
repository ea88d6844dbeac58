# 1700 Execution's turns stay as long as they are

**Status:** Current. It answers the last section of [1530](1530-leave-cpu-for-the-surge.md). The product did not change, and the designs are [patches](../experiments/short-turns/README.md).

Shorter turns bring a command to the leader's queue 0.5 to 1 ms sooner. But at the rate of a surge it then waits as much longer, or more, to be executed.
The best design gained 0.5 ms at 48,000 payments a second and lost 0.7 at 55,000. **So this work did not bring confirmed payments under their 20 ms.**

## The problem

A command waits for the end of execution's turn twice: for the checks of its offer on its gateway's node, and for the queue on the leader. In [1533](../reports/1533-confirmed-payments-with-slack.md) that was the longest phase for 41% of the slowest steps.
We timed the parts of a turn in a surge, at 40,000 a second over HTTP/2. This is run 1 below, the machine's first, so the tails may be too long.

| Percent of a core | The leader | A follower |
|---|---|---|
| The passes | 57 | 58 |
| Decoding the entries | 3 | 4 |
| Taking offers and messages | 6 | 3 |
| Making entries | 3 | |
| Lookups, feeds' news, ticks and effects | 4 | 2 |
| **Execution's thread in all** | 82 | 75 |
| Its sweep over the replicas: p50, p99, ms | 1.2, 4.8 | 1.3, 7.9 |

An epoch began every 4 ms, and took four rounds of about 0.6 ms: the requests and the three passes. A turn already ends after the second pass, so that the answers can leave.
We had expected feeds and receipts to lengthen the turns. **There is nearly nothing to defer,** so only the passes can be cut up.

## Separate runs

Each row is one run of `bench --confirmed --accounts 3000000 --seconds 12`, on an otherwise idle 32-core EPYC virtual machine, with a new seed and the probes on. The program was `c19ef49c` with switches. None had a wrong answer, or let a prompt hold expire.

- *By round:* a turn ends with the first round that ends over 400 µs after the sweep began.
- *By partition:* it may end after any one partition's pass.
- *When due:* the leader's turn also ends once its next epoch could begin.

| Run | Load | Design | Holds: p50, worst 10 s p99, ms | µs for a payment | Withheld by the host, s |
|---|---|---|---|---|---|
| 1 | HTTP/2, 40,000 | Unchanged | 12.2, 35.7 | 338 | 0.9 |
| 2 | | By round | 10.9, 19.0 | 326 | 0.5 |
| 3 | | By partition, after 400 µs or when due | 11.5, 27.5 | 342 | 1.6 |
| 4 | | By partition, only when due | 12.2, 22.8 | 348 | 1.7 |
| 5 | gRPC, 50,000 | Unchanged | 22.0, 1,864 | 296 | 87 |
| 6 | | By round, or when due | 53.3, 4,362 | 318 | 99 |
| 7 | | As run 3 | 59.6, 7,477 | 368 | 85 |
| 8 | | At least three threads for the passes | 34.1, 1,282 | 310 | 82 |
| 9 | | The same, and as run 6 | 37.8, 1,360 | 312 | 69 |
| 10 | HTTP/2, 40,000 | Unchanged | 23.8, 74.1 | 360 | 59 |
| 11 | | As run 6 | 23.5, 169.4 | 369 | 49 |

Run 2 looks like the target met, but it has nothing sound to be compared with. Run 1 had stalls at its very start, and the host starved runs 5 to 11. The unchanged program of 1533 had 20.2 on the same load.

These runs do show a danger. In run 3 the leader began 440 epochs in 1.5 s of surge, where run 1 began 370, and its thread was 94% busy. Then 86% of the slowest steps waited longest for the leader's execution.
In each starved comparison, the shorter turns had the worse tail. **Long turns pace the leader:** the busier it is, the fewer and the cheaper its epochs become.
So the next design ends a turn early only while no further committed epoch waits.

## Designs that alternate within one run

To take the host out of the comparison, all processes changed their design together every 160 ms, in a shuffled order. The load was steady, at the rate of a surge, for 32 s on one million accounts.
Each design had 26 to 28 windows, of which the first 35 ms and the last 10 do not count. One step in 16 was traced. A backlog can still outlast that margin and burden the next design, which blurs the tails most.
The API read calls once a millisecond in all designs. The host withheld 2 s from each run, and no answer was wrong. Times are in ms, and a phase is its mean in the median window.

| gRPC, 55,000 a second | p50, p95, p99 | To the leader's queue | Awaiting an epoch | Commit heard | Execution |
|---|---|---|---|---|---|
| **Unchanged** | 16.9, 27.6, 39.1 | 3.56 | 1.19 | 2.50 | 3.08 |
| A turn ends after each long pass, unless the node is behind | 17.6, 28.9, 42.8 | 3.09 | 1.27 | 2.42 | 4.14 |
| It always does, and a follower's also by partition after 300 µs | 20.0, 39.0, 48.1 | 2.54 | 1.38 | 2.27 | 8.41 |
| At least three threads for the passes | 17.2, 30.9, 48.0 | 3.52 | 1.33 | 2.43 | 2.98 |
| ... and the second row's turns | 17.2, 29.2, 40.1 | 3.09 | 1.35 | 2.39 | 3.78 |
| At least three on the leader alone | 16.6, 26.8, 36.8 | 3.31 | 1.35 | 2.45 | 2.86 |
| At least six on the leader, and three elsewhere | 16.9, 25.4, 31.9 | 3.54 | 1.36 | 2.53 | 3.01 |
| Epochs up to 2 ms apart, and not 3 | 16.9, 29.1, 39.8 | 3.86 | 0.61 | 2.77 | 3.70 |

| HTTP/2, 48,000 a second | p50, p95, p99 | To the leader's queue | Awaiting an epoch | Commit heard | Execution |
|---|---|---|---|---|---|
| **Unchanged** | 14.8, 20.4, 23.7 | 2.86 | 1.35 | 2.22 | 2.38 |
| A turn ends after each long pass, unless the node is behind | 14.3, 19.6, 22.4 | 2.28 | 1.40 | 2.06 | 2.68 |
| It always does, and a follower's also by partition after 300 µs | 15.0, 22.0, 26.2 | 2.19 | 1.39 | 2.10 | 3.20 |
| At least three threads for the passes | 15.5, 22.7, 27.7 | 2.90 | 1.39 | 2.25 | 2.49 |
| ... and the second row's turns | 15.5, 21.9, 25.4 | 2.65 | 1.38 | 2.20 | 2.97 |
| At least three on the leader alone | 14.9, 21.1, 24.6 | 2.88 | 1.40 | 2.22 | 2.41 |
| At least six on the leader, and three elsewhere | 15.7, 22.2, 26.2 | 2.96 | 1.41 | 2.27 | 2.61 |
| Epochs up to 2 ms apart, and not 3 | 14.4, 20.7, 25.4 | 2.91 | 0.83 | 2.28 | 2.45 |

The seeds were 1695461359 and 3924497205. No design has a better tail in both runs. The surge of 40,000 a second is 60,000, so the first table is the one that decides the target's p99, and there the shorter turns lose. We kept the turns as they are.

## Not built

| Option | Why not |
|---|---|
| The leader's queue moves to replication's stage | An entry needs the receipts, the confirmations, the clocks and the executor's position, so all would cross the boundary. And a leader that logs on time however busy it is loses the pace described above: see *when due* |
| The offers' checks leave execution's thread | The gateway would need its own copy of the owners, the dedup windows and the holds ([1240](1240-the-gateway-is-a-third-stage.md)). The third rows nearly remove that wait, and gain at most 1 ms on the way to the queue. A copy would keep that gain without interrupting the passes, and would take 3% of a core off a follower's execution |

## What still stands in the way

- **The wait for a turn is a symptom of a thread that is three quarters full or more.** The passes take about 5 µs for a step on every node, where the limit is [1.6 for a whole payment](../reports/1201-where-the-time-went.md). Cheaper passes would shorten both waits, the commit's hearing and execution together.
- **More threads hardly shorten execution in the lab.** We suppose that is because all six nodes, the generator and the relay share 32 virtual cores. On separate machines the pool may gain, and so may the shorter turns. That was not tried.
- The pool wakes by the passes' time alone, although the leader's thread has a quarter of a core of other work. More threads on the leader had the best tails at 55,000, but not at 48,000. Waking by the whole thread's time was not tried.
