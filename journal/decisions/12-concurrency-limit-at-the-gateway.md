# 12 Apply backpressure with a concurrency limit at each gateway

**Status:** Current. [43](../reports/43-peak-throughput-on-one-machine.md) makes the limit adaptive, [54](54-fair-queueing-without-quotas.md) adds fair queueing, and [64](64-shed-calls-queued-for-500-ms.md) sheds calls that wait too long.

- A stall of 400 ms tipped the cluster into congestion collapse, because its own retries added to the load.
- Each gateway now runs at most 1,024 calls at a time, queues the rest, and answers `retry` once 16,384 are waiting.
- The cluster then no longer collapsed under 100,000 transfers a second, although it did not keep its peak throughput.

## The problem
One of the first two runs at full size (40,000/s, 30 million accounts, on a machine busy with compilers) held for 28 seconds.
Then a stall of some 400 ms tipped it over, and it stayed down: 7,000 to 20,000 transfers a second for the next 20 s, a p99 of 20 s,
43 elections and 6.4 million retries. Every answer was right. The other run did the same.

Three things fed on each other, all of them ours:
1. A gateway let 16,384 calls into the cluster, and sent each again after 100 ms of quiet. Once latency passed 100 ms,
   every call looked lost.
2. A credit partition chased any vote that had been lone for 20 ms, up to 200,000 a second. But votes are also lone when
   the other partition is merely behind, so it was buried just when it could least take it.
3. Each ended reservation visited every waiting read of its account. On the hot account that is quadratic in the backlog.

We found these by reading the code with the collapse in hand, and changed all three at once, so we cannot say which
mattered most. Our wrong guess was that resending is cheap because it is harmless.

## Options
| | Why not |
|---|---|
| Back off each call's resends | The queues inside still grow to seconds, and calls pass their deadline after the work is done. |
| Refuse calls when latency is high | One stuck partition would make a gateway refuse everyone. |
| **A window of 1,024 running calls at each gateway** | |

The rest wait in the gateway, in order, where waiting costs nothing; past 16,384 they get `retry`. A call that has had to
be repeated leaves the window, so a stuck partition cannot fill it. At 12 ms a call, six windows allow 500,000 calls a
second. The chaser waits 100 ms and sends at most 6,400 a second, but goes at once after a change of leader. A reservation
is charged to the first read that found it, so an ending is one binary search.

## After
Offered 100,000/s on a still busier machine (load 58 on 32 cores), it answered 53,000 a second on average, and 74,000 to
109,000 in the last five seconds, while it worked off the backlog. That is no collapse, but it is not yet "within 20% of the
highest rate": refusing a call still costs the engine a turn's work.
