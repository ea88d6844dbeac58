# 2360 Where the time goes at a lone site, and in a rejoin

**Each hold and post of a lone site took two round trips to the witness, one after the other.** The first was a question for its clock, which no table had counted.
A rejoin after only 3 million payments took 40 s, and was not bound by the link.

The program was `d7c7ee77` with [probes](../experiments/lone-site/README.md), built with `cargo build --release`. The machine was an otherwise idle 32-core EPYC virtual machine with one disk and real fsyncs.
The witness was 5 ms away. Every run is listed, each had a new seed, and none had a violation.

## A lone site

These are holds, at 40,000 confirmed payments a second over gRPC, for 12 s on 3 million accounts. The limit is one round trip and one fsync, which is 10.5 ms.

| ms | Typical | Slowest 1% | Without the question: typical | Slowest 1% |
|---|---|---|---|---|
| To the gateway | 0.6 | 1.5 | 0.6 | 1.1 |
| **To the leader's queue,** which includes the question | **13.2** | **17.8** | 0.9 | 2.3 |
| Waiting for an epoch | 0.6 | 1.6 | 0.6 | 1.0 |
| Until the witness begins to write, 5 of them in flight | 6.3 | 7.5 | 6.2 | 7.9 |
| Its two fsyncs | 1.4 | 2.0 | 1.3 | 2.7 |
| Until the called node has the commit, 5 of them in flight | 6.4 | 7.6 | 6.2 | 8.1 |
| Execution | 1.6 | 3.8 | 1.3 | 4.5 |
| To the client | 0.6 | 0.9 | 0.5 | 0.8 |
| **In all** | **30.7** | 42.6 | **17.6** | 28.4 |

The local fsync, the contact's ping and the receipts all run beside that. The stream to the witness never stops for an answer.

| Percent of a core: busy, and waiting for one | The leader | A follower | The witness |
|---|---|---|---|
| Execution | 83, 0 | 72, 0 | |
| API and gateway | 82, 0 | 76, 0 | |
| Replication | 46, 9 | 32, 17 | 25, 19 |
| Writing the log, as a share of the time | 37 | | 65 |

| Run | Change | p50 | p99 of the worst 10 s | Withheld by the host, s |
|---|---|---|---|---|
| 1 | None | 30.7 | 41.0 | 2, with run 2 |
| 2 | No question at all | 18.3 | 26.6 | |
| 3 | A question only for a step that is nearly due | 17.6 | 27.0 | 6, with run 4 |
| 4 | As 2, and one fsync at the witness | 18.2 | 27.9 | |
| 5 | As 2, and the API reads calls every 1 ms and not every 0.25 | 21.5 | 35.8 | 14, with run 6 |
| 6 | As 2, and an epoch every 1 ms | 19.3 | 30.8 | |

A seventh run had 30 million accounts. The host withheld 130 s from it, and its figures were cut off the end of the output.

Only the question matters. The witness's second fsync costs 0.5 ms, which is within the noise. Without the question, p99 was 21 to 31 ms in every second of the load, and 14 to 16 once only the last posts were left.
Of the slowest 1%, execution took 3 ms more than it usually does, and the way to the witness and back 5 ms more. The threads on that way, the lab's relay among them, waited for a core for 10 to 20% of the time.

## A rejoin

This is `drill rejoin --confirmed --behind 3000000` on 30 million accounts. A partition was about 170 MB, so the link's budget allowed all six in 14 s.

| Seconds | Unchanged | With ceilings of 250 and 400 MB/s |
|---|---|---|
| The start | 4.8 | 2.7 |
| A typical partition across the link | 4.6 | 3.6 |
| ... the archive and the changes crossing | 2.8 | 1.6 |
| ... waiting for the source's image, and for its own to be stored | 0.3, 1.4 | 0.5, 1.5 |
| One machine has every partition | 33 | 28 |
| Two have | 33 | 34 |
| Both sites serve | **40.1** | **39.1** |
| p99 of a typical second, and of the worst, ms | 100, **1,374** | 90, **695** |
| Busy cores, and MB/s written | 23, 450 | 22, 470 |
| Withheld by the host, s | 45 | 12 |

- One thread stores a copy, at about 180 MB/s. So 24 million payments, which are 7 GB with what arrives meanwhile, need at least 39 s, and 93 s at the old budget (calculated).
- Each image takes a source and a receiver about 3.5 s. A long copy hides that, and a short one does not.
- The slow seconds came all through the copy. Each group gave site B its votes back as soon as that one partition had arrived: see [liveness-2363](../bugs/liveness-2363-a-site-voted-while-it-was-still-copying.md).

## After the changes

This is `b4e1846c`, which also has the first cheaper passes, on 30 million accounts. Each column is one run of 20 s, from which the host withheld under a second.

| Holds at a lone site, ms | Virtual machines: typical | Slowest 1% | The rule for bare metal: typical | Slowest 1% |
|---|---|---|---|---|
| To the gateway | 0.6 | 0.8 | 0.7 | 1.0 |
| To the leader's queue | 12.6 | 16.0 | 0.8 | 2.1 |
| Waiting for an epoch | 0.5 | 1.1 | 0.6 | 0.8 |
| Until the witness begins to write | 6.1 | 7.5 | 6.2 | 8.3 |
| Its two fsyncs | 1.1 | 2.1 | 1.2 | 3.1 |
| Until the called node has the commit | 6.1 | 7.2 | 6.2 | 7.6 |
| Execution, and to the client | 1.6 | 3.6 | 1.6 | 3.4 |
| **In all** | **28.5** | 38.1 | **17.2** | 26.4 |
| p99 of the worst 10 s | **37.2** | | **25.4** | |

With one trip, the way to the witness's disk and its fsyncs account for nearly half of what the slowest steps take beyond the typical one. That disk is busy for two thirds of the time, and its slowest 1% of writes take over 3 ms.

| A rejoin, 12 million behind, with 7 s withheld | |
|---|---|
| The start | 4.5 s |
| Each of six copies of 550 MB, on all three machines side by side | 5.6 to 8.4 s, of which the thread that stores took 4.8 to 6.0 |
| Every machine has every partition | 44 s |
| Both sites serve | **49.7 s** |
| p99 of the median second, and of the worst | About 100 ms, and **701** |
| Busy cores, and MB/s written | 25, and 500 to 850 |
| Site B's CPU: unpacking, storing, images, the index | 114, 58, 58 and 40 s |

[2361](../decisions/2361-a-lone-site-on-bare-metal-asks-for-no-clock.md) and [2362](../decisions/2362-copies-go-faster-to-a-site-without-votes.md) say what stands in the way.
