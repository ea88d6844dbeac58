# 42 The event loop batches its work on an interval of 300 µs

**Status:** Current, except that [114](114-all-leaders-on-one-machine.md) shortens the event loop's interval to 100 µs. It changes the batching of [06](06-one-event-loop-and-one-fsync-thread.md) and the relay of [08](08-grpc-stream-and-delay-relay.md).

- A transfer cost 320 µs of CPU over the seven processes, and much of that went on waking threads.
- A busy event loop now runs one iteration every 300 µs and sleeps in between, so nobody needs to wake it. The API's workers do the same every 250 µs.
- In the comparison, this cut the cost from 298 to 238 µs and p99 from 18.2 to 13.9 ms, and added 0.3 ms to the median.

## The problem
At 40,000/s a transfer cost 320 µs of CPU over the seven processes ([14](../reports/14-baseline-benchmark.md)), and every engine was nearly always
busy. Little of that was the transfer. An engine turned whenever anything arrived, each turn wrote to nearly every peer, and
each write woke a thread, at some 17 µs on a virtual machine. The front, the relay and the generator did the same.

## The options
| | |
|---|---|
| Stay driven by events, and put off the messages that no client waits for | Not built. Counting only urgent ones still gave about 27 writes a millisecond from each node; a beat gives five a turn. |
| Several engines in a node | Not built. It adds wake-ups, which were the cost. |
| **A beat:** after a round, a thread rests where nobody need wake it | `server/src/beat.rs`. A quiet thread still starts at once. |

A gap between turns had done nothing in [13](13-followers-apply-on-worker-threads.md). We think that its 200 µs was shorter
than a turn already took, and the writer still paid for waking the relay.

## The race
Commit `7abc747` has the switches. One run of 7 s each unless there are two figures, at 40,000/s on 3 million accounts, on a
quiet 32-core virtual machine (EPYC) whose floor was 3.0-3.2 ms. All have the one-round commit and the new relay.

| Engine's beat, front's beat | Front's workers | p50 ms | p99 ms | CPU µs |
|---|---|---|---|---|
| None; an entry every 500 µs, lookups on their thread | 2 | 9.1 | 18.2 | 298 |
| 200 µs, 150 µs | 1 | 9.2 | 14.7 | 240 |
| 300 µs, 250 µs | 1 | 9.5, 9.7 | 14.9, 14.6 | 209, 211 |
| **300 µs, 250 µs** | **2** | 9.4 | 13.9 | 238 |
| 500 µs, 400 µs | 1 | 10.4 | 15.3 | 174 |
| 300 µs, with every lookup on its thread | 1 | 9.9 | 15.0 | 214 |
| 300 µs, but a finished sync cuts the rest short | 1 | 9.6 | 16.5 | 216 |
| 300 µs, with an entry every other beat | 1 | 9.9 | 15.2 | 210 |
| 300 µs, with a follower's replay every 10 ms and not 5 | 1 | 9.7 | 14.3 | 199 |

The median pays about 0.4 ms for each 100 µs of beat, and the tail pays nothing that we can see. We took 300 µs, which keeps
the median near three floors. A new ID is now looked up within the turn, since a hand-over costs a whole beat.

One worker at the front is cheaper, but with every member following its feed, two had the better tail: a p99 of 13.7 ms for
259 µs, against 16.6 for 241. We kept two.

In every run of the table p99.9 was 37 to 52 ms. Later runs showed a stall of that size in the first 100 ms, just after the
import, and others on a busy host. It does not follow the beat.

We had hoped to come near TigerBeetle's 65 µs, and did not. A turn costs 100 µs or more however little it holds, and the
profile of that is flat: no function has 4%, other than waking another thread. At 250,000/s the same turns carry six times
as much, and a transfer costs about 70 µs ([43](../reports/43-peak-throughput-on-one-machine.md)).

## The relay and the generator
The relay had two threads for each connection. It now has one for every 16 cores, which naps for 70 µs between rounds while
bytes flow, so a node's write wakes nobody, as on a real link. It can only be late, never early. At 9,000/s on a busy machine
it went from 1.6 cores to 0.6, and it takes under one at 250,000/s. The generator's lanes nap for 50 µs likewise, and take 2.5
cores at 40,000/s where they took about 4. A request is still timed from when it was due.

## Idle
An idle node takes 2.5 to 3.0% of a core, nearly all of it for pings. It took 2.4 to 2.7% before the beat.
Both figures are from a busy machine.
