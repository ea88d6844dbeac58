# 312 What held twelve machines back

**Status:** Current.

- Two limits that suit six nodes held twelve to about 330,000 transfers a second. A node that lacks some partitions now has higher ones.
- Twelve separate machines then answered 431,000 and 485,000 a second, and six of the same machines 392,000. The aim of 1.3 times is **missed.**
- Their median is still about twice as long, and twelve nodes that are starved of CPU still collapse.

Every rate is one run of 10 s on noisy hosts, where like runs differ by 15%. [Report 311](../reports/311-separate-machines.md) has them all.

## The problem

Offered 500,000 a second, six machines answered 368,000, with their execution threads about 90% busy. Twelve answered 330,000, with none over 67%.
So twelve were waiting for something. Counters in the gateway and the leader showed three suspects.

| Suspect | What the counters said |
|---|---|
| The gateway's concurrency limit is what finishes in 20 ms | Calls ran for 45 to 60 ms, so the limit stayed near its lower bound of 1,280. Only late commits raised it |
| An entry holds 1,024 transfers | An epoch waits for two hops, so there were about 60 a second. The hot account's log gets 22% of the transfers, and its entries were full |
| A change of the nearest replica starts the running calls again | Ten changes a second, and two starts for each call. On one starved machine up to 37 changes, and 14 starts |

## The options

| Change, with 500,000/s offered | Thousands answered a second |
|---|---|
| None | 337 |
| Hysteresis for the nearest replica | 272 |
| ... and a limit of 60 ms | 359 |
| ... and instead entries of 4,096 | 412 |
| ... and both | 474 |
| ... and both, and three unfinished epochs instead of two | 492 |
| ... and both, and six partitions instead of twelve | 496 |
| **Both, without hysteresis** | **495** |

Each of the two was measured without the other only on top of the hysteresis: the limit gained 32%, and the entries 52%.

We merged both, for nodes that lack a partition. Openings and proposals get no more room in an entry, because their bytes hold up the links.
The price is that in an overload of a spread cluster, every member waits behind 60 ms of running calls, and not 20. We did not measure a flood there.

Six nodes with both changes answered 401,000 against 311,000, in one pair. We left them alone, because the 20 ms are their aim, and one run does not
show what a flood would then cost the other members. Their entries too were full in overload, so larger entries alone are the next thing to try.

## What lost

**[Hysteresis](../experiments/nearest-with-hysteresis/README.md)** was our first guess at the collapse, and the first thing that we built. It cut the changes
to about four a second.

| Twelve machines, unless six are named | Without | With |
|---|---|---|
| Thousands a second, with the old limits | 337 | 272 |
| ... with the new | 495 | 474 |
| ... of 700,000, once a change no longer disturbed the gateway's queues | 431, 485 | 631, 552 |
| ... on one core each | 164 | 159 |
| ... on six machines | 300 | 311 |
| Median at 40,000/s, ms | 25, 19, 21 | 33, 29, 35 |

The median was worse in all three pairs. We guess that on hosts that withhold up to half of a node's cores, leaving a slow replica promptly is worth its cost.
Ordinary traffic matters more than the peak, so it lost.

Three unfinished epochs gave a median of 32 ms at 40,000/s, and no pacing of the event loop 23. Neither can be told from the noise.

## What remains

**The median.** A transfer takes eleven hops instead of five, and these machines were about 1.2 ms apart. The aim of 1.4 times allows seven. Passing a transfer from
its ID's replica straight to the leader [would save one](273-cheaper-messages-in-a-large-cluster.md#not-built). The requests and the votes can be saved only
if every node holds every partition, which is the six-node design.

**The peak.** Execution threads are still idle for about a third of the time, because two machines take turns at each epoch's passes and each waits for the slower.

**The collapse on one machine** did not happen on separate ones, even with one core for each node. On the shared machine, the threads waited for a core 40 to 65% of the time. Then:

1. Commits and round trips take 100 to 200 ms. The gateway takes that for a slow disk or link, and raises its limit from 1,280 to as much as 14,000.
2. Calls outlast 200 ms and are started again, up to 120,000 times a second at one node. They then no longer count against the limit.
3. Heartbeats are late, and elections follow.

Without the allowance for commits, one run answered 206,000 of 300,000, where two with it gave 79,000 and 193,000. That is too little to justify removing what
keeps the rate up under slow disks. The next step is to withhold that allowance while a node reports stalls of its own.
