# 67 A restarting node loads and catches up on two threads

**Status:** The limit on loading is superseded by [183](183-replay-on-several-threads.md).

- In a rolling restart at 40,000 transfers a second, the worst latency came from the starting process, and not from the leadership transfers.
- A node now loads its checkpoints on two threads in place of six, and at first catches up on two.
- That cut p99 from 26.3 to 19.5 ms, and lengthened a start from at most 1.9 s to at most 3.5 s.

The drill stops and starts all seven processes at 40,000 transfers a second, each as soon as the one before is ready. It allows 50 ms
without service, and wants a p99 under 20 ms. These are single runs on 16 cores, while builds kept the machine's other 16 busy: with no
restart under way, p99 was already 14 to 20 ms. The first four were asked for 20 s and the next two for 45. A drill goes on until it is
done, and a longer run dilutes the same spikes, so compare the plots and p99.9 too.

| | Seconds | Outage, ms | p99 | p99.9 | Slowest |
|---|---|---|---|---|---|
| As first built | 41 | 23 | 26.3 | 45.9 | 86 |
| A node sends callers away, and leads nothing, until it has caught up | 44 | 31 | 36.6 | 123.9 | 209 |
| The same, as a control for the next | 41 | 29 | 28.4 | 47.2 | 82 |
| Loading and catching up at the lowest priority | 51 | 22 | 38.1 | 61.8 | 105 |
| Loading on two threads | 56 | 23 | 21.7 | 33.7 | 77 |
| Loading on one, and catching up on two | 66 | 23 | 19.6 | 31.3 | 66 |
| **Two and two,** for the drill's own 60 s | 61 | 22 | 19.5 | 32.2 | 66 |

No run broke a promise or needed a grant. Only the last two pass, and narrowly: the worst 10 s of the last had a p99 of 23.1 ms.

## What we expected, and what it was
We expected to fight the hand-overs, as each new leader must close a fence. But there are only 12 to 15, and each is a thin spike. We
left them alone.

In the first plot, the slow seconds were those in which a restarted node was catching up. Members had come back to it, and it had been
handed its partition while it was still replaying the others. We cured both, and the figures got no better.

The tallest spikes began as the new process started, before it had a socket open. It loaded its checkpoints on six threads, into 2 GB of
fresh memory, on cores of which fewer than four were idle. A lower priority did not help. Fewer threads took the spikes away.

## What we chose
Two threads load. From exit to open ports then took 1.4 to 3.5 s, against 1.6 to 1.9 with six and 3.3 to 5.5 with one, and a start after a
power loss pays that too. Two threads catch up, but only for the first 15 s and only while others take the calls: at a high rate two might
never overtake the log.

Most of this cost is the lab's. A node that starts on a machine of its own slows nobody else.
