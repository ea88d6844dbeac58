# 187 A node is two stages

**Status:** In the product, with [the gateway as a third stage](1240-the-gateway-is-a-third-stage.md). [188](188-what-relied-on-one-thread.md) has the arguments for safety, and [190](190-pacing-epochs-and-wake-ups.md) the pace.

## The problem

One event loop ran the gateway, Raft and execution. A transfer took seven of its turns, and a turn lasted about 1 ms at 40,000/s, because every
append, acknowledgement and heartbeat waited for whatever was being executed. The leader's loop saturated at about 160,000/s, with no hot spot.

## The design

`Node` is two state machines without I/O. **Replication** runs the Raft groups, owns the peers' sockets and the log's writes, and decodes no payload.
**Execution** runs the gateway, the replicas and the leaders. They exchange owned batches (`node/src/handover.rs`). Each batch for execution carries a
*view* of replication, and `ReplicatorProxy` answers from it under the replicator's own method names, so the replicas' code hardly changed.

Which thread runs execution is a separate matter (`server/src/placement.rs`). It shares the event loop until its turns fill 6 ms of 10, then moves to its
own thread, and returns after 100 ms without such a window. The stage is moved, not locked. Its turn first starts calls and makes entries, hands those
over, and only then executes.

## Measurements

A quiet 32-core machine, one million accounts, runs of 4 s, three of each, all with one build in which variables chose the design. The log still made
two syncs for each write. The first of the three rounds had a busy host, with floors of up to 6.4 ms. Slashes separate the runs.

| 40,000/s, floor 3.2 ms | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|
| Always one thread | 8.1 / 8.1 / 7.6 | 17 / 27 / 13 | 234 / 229 / 224 |
| Always two | 8.7 / 8.3 / 8.3 | 14 / 13 / 13 | 273 / 271 / 265 |
| Moving at 4 ms of 10 | 8.4 / 8.5 / 7.9 | 13 / 19 / 16 | 272 / 269 / 252 |

| 250,000/s | Thousands answered a second | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|
| Always one thread | 220 / 244 / 247 | 97 / 56 / 33 | 2,976 / 832 / 99 | 64 / 62 / 64 |
| Moving | 214 / 247 / 247 | 153 / 71 / 29 | 2,046 / 302 / 82 | 72 / 64 / 69 |
| Moving, and executing before starting calls | 247 / 247 / 248 | 50 / 40 / 32 | 144 / 114 / 71 | 64 / 67 / 66 |
| Moving, with four API workers | 247 / 247 / 247 | 35 / 31 / 29 | 92 / 82 / 75 | 68 / 72 / 72 |

"Moving" was each round's first run at this rate, and the worst of the design's. The other two rows below it differ from it by one variable, and are
the fairer comparison with one thread.

- **At 40,000/s a second thread loses:** 40 µs a transfer and 0.5 ms of the median, for a steadier p99. My first threshold, 4 ms, sent execution away at
  that rate, which is why it is now 6.
- **At 250,000/s it wins,** in p99 above all. The event loops then use 0.3 to 0.45 of a core each, where one thread was at 0.8.
- **Starting calls before executing shows no gain of its own** at either p50 or p99. It stays because the same change sends the answers of the second pass
  before the third begins, which the loop had undone.

Later, with the log that syncs once and [fewer epochs](190-pacing-epochs-and-wake-ups.md), the difference at 250,000/s was plain. One thread answered
182 / 162 / 160 thousand a second, with a p99 of over 3 s, and two to five nodes were sidelined in each run. Moving answered all, with a p99 of 70 / 70 / 48 ms.
At 40,000/s execution now stays on the event loop.

## What was not built

I expected to need four stages. A profile of the execution thread says that the other two could gain little:

| Further stage | Its share of execution's thread | What it would cost |
|---|---|---|
| The gateway, on the API's threads | 7%, and about 10% with its allocations. Each node executes every transfer, and is the gateway for a sixth | It must ask execution for the owner and the ID, which is two more wake-ups, or keep its own copy of 30 million owners. The API's threads are the busier ones |
| The archive's records | 3 to 4% | A third thread's wake-ups, which by the first table cost more |
| The leaders, in replication | Under 1%, since entries are packed | Receipts and the executor's position would cross the boundary |

These shares are from one profile of an overloaded machine, sorted by the names of functions. Neither design was built, so neither was measured.

## The next levers

At 250,000/s the leader's execution is at 0.8 to 0.95 of a core, and the load generator's threads at 0.85. Execution's profile is flat: hash tables, the
allocator and checksums. At 40,000/s about two thirds of the CPU seems to be the fixed cost of turns: on a starved machine, whose turns are long, that rate cost 83 µs.
