# 43 Peak throughput and overload on one machine

**Status:** A report. [62](62-drills-after-the-operator-tools.md) measures the peak again, and [64](../decisions/64-shed-calls-queued-for-500-ms.md) corrects its explanation of the unanswered attempts.

- The target of 250,000 transfers a second was missed: on one machine, p99 passed 20 ms at about 100,000, and throughput stopped at about 200,000.
- The limits were the one disk that six replicas share, and the event loop that leads the hot account's partition.
- Under overload the cluster kept 85% of its peak throughput. The gateway's concurrency limit became adaptive on the way.

## The target is missed
The aim was 250,000/s with p99 under 20 ms, for 80 µs of CPU a transfer. **On one machine p99 passes 20 ms at about
100,000/s, and the cluster stops keeping up at about 200,000/s.** These are single runs on quiet 32-core virtual machines
(EPYC), whose one disk and whose cores serve all seven processes, the relay and the generator. They had one worker at each front.

| Offered a second | Accounts, span | Answered | p50 ms | p99 ms | CPU µs | Busiest engine | Disk MB/s |
|---|---|---|---|---|---|---|---|
| 100,000 | 3M, 8 s | 99,651 | 11.0 | 28.4 | 118 | 79% | 360 |
| 100,000, log compressed | 30M, 15 s | 99,947 | 11.8 | 20.4 | 130 | 81% | 335 |
| 150,000 | 3M, 8 s | 149,575 | 13.8 | 31.7 | 96 | 84% | 539 |
| 150,000, log compressed | 3M, 8 s | 149,372 | 13.7 | 53.8 | 97 | 87% | 452 |
| 150,000, log compressed | 30M, 15 s | 149,379 | 22.5 | 138 | 103 | 88% | 484 |
| 200,000 | 3M, 8 s | 198,985 | 41.6 | 963 | 80 | 86% | 614 |
| 200,000, log compressed | 3M, 8 s | 167,039 | 168 | 7,240 | 91 | 82% | 516 |
| 250,000 | 3M, 8 s | 207,121 | 100 | 6,602 | 73 | 86% | 655 |
| 250,000, two workers | 3M, 8 s | 166,877 | 374 | 9,370 | 86 | 77% | 575 |
| 250,000, log compressed | 3M, 8 s | 201,924 | 125 | 7,956 | 76 | 84% | 551 |
| 250,000 | 30M, 15 s | 144,352 | 3,650 | 21,111 | 101 | 77% | 642 |
| 250,000, disk in memory | 3M, 8 s | 249,135 | 22.2 | 57.6 | 68 | 95% | |

On a Xeon machine, with the lab given priority over the builds beside it, 250,000/s on 3 million accounts did keep up for 7 s,
for 68 µs: p99 was 51 ms on its disk, and 24 ms with the disk in memory. No run broke a promise.

## What limits it
1. **One disk for six replicas.** A transfer writes about 2.7 KB in all, and no run got more than 740 MB/s out of the disk.
   LZ4 on the log's batches saved 15% of the bytes and no time, so it stays off.
2. **The engine that leads the hot creditor.** Its turns grow to milliseconds, and a transfer meets several. Over half of it
   is the leader's work on the ledger, spread thin over cache misses. More engines in a node would not divide one partition.
3. **Leaders that move under strain.** The runs that fell behind had 8 to 46 changes of leader. Where we looked, most were
   for "this disk is slow". We suspect the engine's timing of a sync, which includes its own long turns. Not changed.

## What we changed on the way
We did not measure these one at a time.
- **The gateway's window** was 1,024 calls ([12](../decisions/12-concurrency-limit-at-the-gateway.md)), too few for 250,000/s. A larger constant would bring the
  collapse back on a small machine. It is now what the gateway finished in about the last 50 ms, and at least 1,024.
- Accounts are fetched one link of the chain of misses at a time, for a whole batch, and for screening too.
- A checkpoint's image made a turn last up to 6 ms, so it is taken early when there is little to copy.
- Searching for late calls took a tenth of an overloaded engine, and is now done less often when there are many.

## Twice the highest rate
`meridian drill overload` offers twice `--highest` for 5 s. A transfer that is refused then is sent again after the run, and
checked like any other. Were it sent again at once, the drill would measure how long the generator takes to empty its backlog.

| Offered a second | Answered | Refused, and put off | Attempts unanswered at 2 s | p99 under 20 ms again |
|---|---|---|---|---|
| 300,237 (log compressed) | 171,794 | 574,879 | 3 | 1 s after its end |
| 499,610 | 169,768 | 1,563,905 | 2 | 1 s after its end |

Answers hold at 85% of the 200,000/s that the cluster can carry, however much more is offered. The drill still reports a miss,
for those few silences: a call may wait 1.5 s for its turn, which leaves little for the queues at either end.
