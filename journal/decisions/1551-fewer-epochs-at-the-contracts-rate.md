# 1551 An epoch waits for 32 transfers, for at most one more interval

**Status:** Current. It amends [190](190-pacing-epochs-and-wake-ups.md).

## The problem

A plain transfer cost 178 µs at 40,000 a second and 61 at 250,000. So 5.5 of the 7.1 cores at the lower rate did not depend on the transfers (calculated), and most of that comes with each epoch:
25 packets, four fsyncs, 108 messages between the partitions of each node, and the wake-ups for them.

A profile of all threads showed nothing large to remove. It was taken on a busy machine, whose epochs were larger, from a build without link-time optimisation.

| µs for a transfer, over all nodes | | The largest parts |
|---|---|---|
| Execution | 40 | The passes 25, of which postings 5. The allocator's cold memory 3 |
| Replication | 31 | Receiving 11, polling the groups 7, sending 6. Encoding and decoding heartbeats alone took 2 |
| The log's writer and its files | 8 | 6 in the kernel |
| The archive and its scrub | 17 | See [1550](1550-a-leaner-codec-for-the-archive.md) |

Under confirmed payments no function had over 7% of the passes. Checking the entry five times was the largest, at 6%.

## The decision

A leader already waited twice its interval while no log had eight commands. It now does so until one has 32. At 40,000 transfers a second the busiest log gets twelve in a millisecond,
so epochs come about 2.4 ms apart in place of 1.2 to 1.5 (calculated). Rates below 10,000 and above 100,000 a second are paced as before, and so are a lone site and partitions on several machines.

**This buys CPU with latency.** The number was chosen by calculation, because the run that was to compare 8, 16, 32 and 64 never got past its build.

## The runs

One run each, on an idle 32-core EPYC, at `cb82e5ec` with a switch for the number. **We had calculated a gain of 40 µs. It is 24, and the target of 140 is still missed.**

| Rate, accounts, seconds | Waits for | CPU, µs | p50, p99, p99.9, ms | Bytes written |
|---|---|---|---|---|
| 40,000, 3 million, 12 | 8 | 179.9 | 6.0, 8.8, 10.9 | 3,018 |
| | **32** | 155.8 | 6.5, 9.0, 10.2 | 2,682 |
| 40,000, 30 million, 40 | **32** | 152.7 | 6.2, 8.7, 10.3 | 1,815 |
| 250,000, 3 million, 10 | **32** | 57.5 | 13.2, 22.7, 28.7 | 1,784 |

With 8 a transfer costs what it did in [1203](../reports/1203-the-redesigned-node-at-full-size.md), which had 30 million accounts and longer runs. So the gains of 1550 do not show in the total, and we do not know why.

## What was not tried

| Option | Expected gain |
|---|---|
| `epoll` in place of `poll` in the event loop | About 1 µs, by the profile |
| A routine heartbeat waits to share a write | About 4 µs (calculated). It would lengthen the round trips by which health is judged |
| Whole-program optimisation, one code unit, or `x86-64-v3` | Unknown. Two release builds side by side took over four minutes on 32 cores, and the comparison was lost |
