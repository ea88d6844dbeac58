# 190 Pacing epochs and wake-ups

**Status:** In the product, with 32 commands in place of eight since [1551](1551-fewer-epochs-at-the-contracts-rate.md), and a longer sleep of the API since [1720](1720-the-api-reads-calls-less-often.md). The variables that chose each design are [a patch](../experiments/pacing/README.md).

## The problem

At 2,000/s the nodes used 5.3 cores, and at 40,000/s two thirds of their CPU was fixed cost. A leader started an epoch every 0.5 ms, however little it
held, and each costs every node a log write, several socket writes and about six wake-ups. With partitions on several machines, epochs queued up.

## Epochs

A leader times its epochs from their logging to the end of their execution. The interval is a third of that *turnaround*, between 0.5 and 2 ms, and twice
that while no log has eight commands waiting. An idle leader still starts at once. The old doubling, while commits or execution are behind, is a second
lower bound. If partitions are apart, commands start no epoch while two are unfinished, unless an entry is full. An earlier study of twelve nodes found
that this halves the median; I did not measure it again.

The first measurements, on a quiet 32-core machine with one million accounts, in runs of 4 s, with the log that made two syncs:

| | p50, ms | CPU, µs |
|---|---|---|
| 40,000/s, every 0.5 ms | 8.0 / 8.3 / 7.9 | 287 / 289 / 278 |
| A quarter of the turnaround | 8.4 / 8.5 / 7.9 | 272 / 269 / 252 |
| ... with one API worker | 14.3 (busy host) / 8.3 / 7.8 | 221 / 233 / 217 |
| Half of the turnaround, with one worker | 13.3 (busy host) / 7.7 / 7.2 | 216 / 218 / 190 |
| A quarter, one worker, no sleep in the loops and 100 µs in the API | 11.6 (busy host) / 8.0 / 7.5 | 221 / 247 / 228 |
| 2,000/s, a quarter | 6.8 / 6.3 / 6.1 | 2,608 / 2,505 / 2,456 |
| Half, with one worker | 6.7 / 6.5 / 6.1 | 2,183 / 2,077 / 1,932 |
| 250,000/s, every 0.5 ms | 40 / 33 / 21 | 65 / 67 / 64 |
| A quarter | 153 / 71 / 29 | 72 / 64 / 69 |

My first version multiplied the stretched interval by the doubling. At 250,000/s that was worse than the fixed interval in every round, so it now takes
the greater of the two. Fewer epochs did not lengthen the median, because a write then less often waits for the one before.

## Wake-ups

Each loop slept for the rest of an interval after a turn, and then waited for its sockets. That is two wake-ups where one would do, unless at least two
things arrive during the sleep. The event loop's 100 µs seldom have that, so it no longer sleeps. An API worker sleeps only while its rounds are under
0.5 ms apart.

I have no run of that change alone. The row above that comes nearest shows about 0.3 ms less, and no saving in the loops' CPU.

## With the log that syncs once

The same method, with the rules above. The floor was 3.0 to 3.1 ms, 2.9 at the low rate and 3.5 at the high one. Bold is the product.

| | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|
| 40,000/s, every 0.5 ms | 5.7 / 5.8 / 5.7 | 8.5 / 9.7 / 9.0 | 235 / 239 / 237 |
| **A third of the turnaround** | 5.9 / 5.5 / 5.8 | 8.6 / 7.6 / 8.3 | 213 / 199 / 211 |
| ... and one API worker stands by | 6.2 / 5.8 / 5.9 | 8.9 / 8.1 / 8.3 | 192 / 182 / 187 |
| ... and half of the turnaround | 6.3 / 6.2 / 6.3 | 8.9 / 9.1 / 8.9 | 176 / 172 / 174 |
| 2,000/s, a third | 4.9 / 4.8 / 4.9 | 6.5 / 6.5 / 6.6 | 1,880 / 1,889 / 1,902 |
| **... and twice that while nearly empty** | 5.4 / 5.4 / 5.6 | 7.3 / 7.5 / 7.7 | 1,487 / 1,451 / 1,534 |
| **250,000/s** | 22 / 22 / 16 | 70 / 70 / 48 | 62 / 63 / 60 |
| ... and one API worker stands by | 148 / 24 / 18 | 1,709 / 79 / 63 | 73 / 60 / 58 |

- The pace saves 29 µs at 40,000/s for nothing. Waiting while epochs are nearly empty saves 0.8 of a core at 2,000/s, for 0.6 ms.
- **Standing by lost.** One worker wakes the other in nearly every round, and keeping that one asleep saves 21 µs. But it adds 0.2 ms to the median, and
  was worse at 250,000/s in every round. In the first a node was sidelined, and only 202,000 a second were answered.

## What is still missed

| Target | Now | Next |
|---|---|---|
| 140 µs at 40,000/s | 208, of which the loops take 102 and the API 80 | Each lever above buys CPU with latency. Fewer socket writes for an epoch would not |
| 2 cores at 2,000/s | 3.0, of which the loops take 2 | Heartbeats, progress reports and ticks wake a node over 1,000 times a second (calculated). They could share a beat |
| p99 under 20 ms at 250,000/s, for 45 µs | 48 to 70 ms, for 62 µs | The busiest execution thread is at 0.86 to 0.96 of a core. Doubling enlarges the epochs only once a queue stands, so a queue does |
