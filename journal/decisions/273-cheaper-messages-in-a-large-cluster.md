# 273 Cheaper messages in a large cluster

**Status:** Current.

- 24 nodes on one 32-core machine now carry 40,000 transfers a second, where they fell behind.
- **Twelve nodes still collapse in an overload,** and no hop has been removed.
- None of the four changes was timed alone on a quiet machine. Other changes of the same day made the API and the ledger cheaper too.

## The problem

A profile of 24 nodes put 62% of the CPU in the event loops, and 10% in execution's own threads. Idle, they used 2.5 cores.

| Change | What the profile showed before |
|---|---|
| A heartbeat's statuses are boxed, the topology keeps its sets of nodes, and a peer's answers are found by a hint | Copying 6.2%, searching the answers 4.4%, `Topology::at` 0.9%. A heartbeat was moved with room for 24 statuses, of which it had 6 |
| A report of progress waits up to 4 ms to share a write | Reports were a seventh of the packets at 2,000 transfers a second (calculated) |
| A poll's requests and responses go to a peer as one message | With twelve overloaded nodes, copying took 9.7%. Each travelled through five lists in 240 bytes, and has 96 |
| A large cluster paces its iterations, and not each link | Each link wrote at most once in a millisecond, but 24 links still woke a node one by one |

## Pacing

These are all the runs, of 5 s at 40,000 a second, on a Xeon with a load average of 50 to 65. Each cell has p50 in ms, and the CPU for a transfer in µs. A busier machine
makes longer turns, and so a *lower* CPU figure. Compare only within a column, and even that is weak.

| Twelve nodes | | | |
|---|---|---|---|
| Each link, 360 µs | 20.6, 128 | 7.6, 242 | 22.7, 145 |
| Neither | 15.3, 137 | 74.6, 197 (the disk stalled) | 11.5, 188 |
| **Iterations, 200 µs** | 8.5, 163 | 7.6, 218 | 21.9, 138 |

| 24 nodes | | | |
|---|---|---|---|
| Each link, 1,080 µs | 106, 178 | 98, 222 | 35, 280 |
| Neither | | 82, 217 | 44, 266 |
| Both, with iterations of 300 µs | 25, 249 | | |
| **Iterations, 540 to 600 µs** | 18, 269 | **579, 250, with 18 elections** | 31, 274 |

Where two runs had the same median, pacing the iterations took 2 to 10% less CPU. It is also less code. That chose it, and the latencies prove nothing.
To try the other again, give each link a time before which it does not write.

On an EPYC whose host was busy, one run each: twelve nodes had a p50 of 9.9 ms and a p99 of 14, and 24 had 27 and 38. Offered 150,000 a second, twelve answered 138,000;
offered 250,000, only 76,000. Six nodes used 2.8 cores at 2,000 a second, so the waiting reports gained little.

## Not built

| Lever | Why not |
|---|---|
| Heartbeats wait to share a write too | Their round trips pace catching up, and judge the link |
| The ID's replica passes a transfer on to the leader, which checks the owner | It saves one hop of eleven, and moves authorization |
| The leader screens the transfer | The ID's partition is as often remote from it as from the gateway |

The collapse has not been traced. On the starved machine it came with elections and removals.
