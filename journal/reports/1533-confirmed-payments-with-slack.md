# 1533 Confirmed payments at full size, with more CPU to spare

Over gRPC, **one run** of 40,000 confirmed payments a second kept every step's p99 under 20 ms in every 10 s, by 0.1 ms. The target needs three. **HTTP/2 misses by 6 ms, and 50,000 a second by 5.**

The program was `cb82e5ec`, built with `cargo build --release`, with [the probes](../../testing/time/README.md) compiled in and switched off except for the table of phases. It has the changes of [1530](../decisions/1530-leave-cpu-for-the-surge.md),
and a cheaper archive and a slower pace of light epochs besides. The machine was an idle 32-core EPYC with one disk and real fsyncs. Every run is listed, each with a new seed. None had a wrong answer or a retry, and no prompt hold expired.
The host withheld at most 5 s from any. They did not alternate with an earlier program, so the comparison with [1203](1203-the-redesigned-node-at-full-size.md) is across machines, and the generator has fewer threads.

| `bench --confirmed` | Accounts, seconds | Holds' p50 | Worst 10 s, p99: holds, posts, voids, returns | To the feeds, p99 | µs for a payment |
|---|---|---|---|---|---|
| gRPC | 30 million, 60 | 10.3 | 19.6, 19.7, 19.9, 19.6 | 39.1, 38.4 | 312 |
| HTTP/2 | 30 million, 40 | 11.9 | **25.7, 26.2, 26.1, 25.7** | **51.3,** 49.2 | 343 |
| gRPC, 50,000 a second | 3 million, 12 | 12.6 | **23.9, 24.9, 24.6, 24.8** | **53.5, 51.8** | 259 |
| gRPC | 3 million, 12 | 10.0 | 17.6, 17.8, 17.9, 17.5 | 36.1, 35.3 | 292 |
| ... with `--caps` | 3 million, 12 | 10.6 | 18.7, 19.1, 19.1, 19.2 | 38.0, 37.2 | 297 |
| HTTP/2, with the probes on | 3 million, 12 | 11.2 | **20.2, 20.4, 20.6, 20.8** | 41.9, 40.5 | 320 |

In 1203 the first two rows took 360 to 383 and 400 µs. At 50,000 a second the latency is no better than it was there. Execution's helpers took only 0.08 cores in that run, so they may now wake too late.

| Plain transfers | Accounts, seconds | p50, p99, p99.9 | µs | Bytes written |
|---|---|---|---|---|
| 40,000 a second | 30 million, 40 | 6.2, 8.7, 10.3 | **153** | 1,815 |
| | 3 million, 12 | 6.5, 9.0, 10.2 | 156 | 2,682 |
| ... if an epoch is worth starting from 8 transfers, as before, and not 32 | 3 million, 12 | 6.0, 8.8, 10.9 | 180 | 3,018 |
| 250,000 a second | 3 million, 10 | 13.2, **22.7,** 28.7 | 58 | 1,784 |

## Where the time goes

This is the run over HTTP/2 with the probes on.

| ms | Holds: typical | Slowest 1% | Posts: typical | Slowest 1% |
|---|---|---|---|---|
| To the gateway | 0.64 | 0.89 | 0.65 | 0.87 |
| To the leader's queue | 1.77 | **4.76** | 1.68 | **5.20** |
| Waiting for an epoch | 1.22 | 2.48 | 1.21 | 2.25 |
| To the last voter's write | 2.44 | **4.57** | 2.38 | **4.33** |
| Its fsync | 1.16 | 1.51 | 1.12 | 1.63 |
| Until the commit is heard | 1.81 | 3.15 | 1.73 | 3.08 |
| Execution, and back to the gateway | 1.50 | 3.33 | 1.46 | 3.54 |
| To the client | 0.61 | 1.11 | 0.61 | 1.08 |
| **In all** | 11.2 | 21.8 | 10.8 | 22.0 |
| The limit: the floor | 3.1 | | 3.1 | |

| Percent of a core: busy, and waiting for one | The leader | The busiest follower |
|---|---|---|
| Execution | 76, 0 | 66, 1 |
| API and gateway; its helpers | 69, 0; 25, 13 | 67, 1; 14, 9 |
| Replication | 45, 12 | 30, **20** |
| The log; the archive; receipts | 12, 12; 16, 4; 25, 6 | 9, 11; 16, 4; none |

The nodes took 13 cores, the generator 5.3 and the relay 0.8. Of the slowest 1% of steps, 41% waited longest to reach the leader's queue, as they did before. Replication and the log still wait for cores, and separate machines were not tried.
