# 1670 A rejoin, a rolling upgrade and confirmed payments at full size

**A rolling upgrade met its 50 ms, in one run.** A site caught up within 45 s in all three runs, but **only one kept its worst second within 50 ms.** **Confirmed payments missed their 20 ms in all three runs,** by 3 to 13 ms.
**`drill rejoin --confirmed` could not run.** No run that finished had a wrong answer or an unanswered request.

The program was `fa653bb9`, built with `cargo build --release --locked`. The machine was an otherwise idle 32-core EPYC virtual machine with one disk and real fsyncs. Every run had 30 million accounts, 40,000 a second over gRPC, and a new seed.
Every run is listed, and numbered in the order in which they ran. *Withheld* is the time for which the machine's cores waited for the host during the whole command. † marks over 5 s of that.
The *floor* is a bare round trip and fsync, measured beside the load. Times are in ms unless they say otherwise.

## `drill rejoin`, 24 million transfers behind

There was no time to alternate with `aa855f65`.

| Run | 1 | 2† | 3 | Must |
|---|---|---|---|---|
| Seed | 2645419595 | 4121237948 | 4186218230 | |
| Caught up, s | 43.0 | 38.0 | 39.6 | 45 |
| p99 of the worst second | **110.5** | 42.3 | **52.1** | 50 |
| ... which began so long after the site's start, s | 35 | 0 | 30 | |
| p99 of each 10 s, from the site's start | 31, 27, 25, 81, 20 | 27, 27, 27, 27, 11 | 28, 26, 26, 44, 11 | |
| Longest pause | 52 | 18 | 27 | |
| The floor's p99.9 | 52.3 | 15.3 | 22.6 | |
| Withheld, s | 2.6 | 11.7 | 2.6 | |

Both misses came late in the catch-up, and the worst second rises with the floor's tail. That points to the one disk that all nodes share, but it was not traced. The drill's own limit is 20 ms in every second, so all three exit with 1.

**Run 5, with `--confirmed`, gave no figures.** It built its backlog in about 185 s and granted the standing holds. It then ended, before the site was started, with `cannot follow the feeds: deadline has elapsed`.
That is the generator's limit, in `testing/load/src/readers.rs`, on the wait for every feed's reader to catch up before the load begins. The host withheld 1.8 s. Whether the fault is the drill's or the lone site's is not known, and its answers were not checked.

## `drill rolling-upgrade`

Run 4† had seed 1238699112, and 6.1 s withheld. The newer program was the same tree with `testing/compat/version-10.patch`. It passed, with 17,022,097 transfers in 426 s and 595 retries.

| Steps | Longest pause of each | Must |
|---|---|---|
| Upgrade a machine or the witness | 7, 8, 4, 7, 7, 6, 8, 13, 6, 9 | 50 |
| Take one back | 7, 7, 10 | 50 |
| Refill an emptied one | 26, 25 | 50 |
| Lose a site | 41 | 200 |
| Switch | 5 | 50 |
| Try the older release after the switch | 4, 8, 25 | 50 |
| `verify` | 7, 10, 8, 13 | 50 |

p50 was 6.6 and p99 15.7. The worst 10 s, in which the site was lost, had a p99 of 26.9, and the worst second had 42.1. The slowest transfer took 56.5. A second run did not fit.

## `bench --confirmed`, 60 s

| Run | 6† | 8† | 10† | 11, with `--caps` | Must |
|---|---|---|---|---|---|
| Seed | 4147156461 | 566779020 | 46902279 | 3934422279 | |
| Holds: p50, p99 | 12.4, 28.2 | 11.2, 21.9 | 11.0, 20.3 | 10.2, 19.2 | |
| p99 of the worst 10 s: holds | **32.6** | **25.4** | **22.1** | **20.1** | 20 |
| ... posts | **32.8** | **26.0** | **22.5** | **20.5** | 20 |
| ... voids | **32.5** | **26.1** | **23.3** | **20.9** | 20 |
| ... returns | **33.1** | **26.3** | **22.3** | **20.8** | 20 |
| To the payee's and the payer's feed, p99 | **56.4, 55.8** | 48.5, 47.0 | 43.3, 42.8 | 41.0, 40.6 | 50 |
| CPU for a payment, µs | 311 | 315 | 318 | 309 | |
| The floor's p99.9 | 21.7 | 10.6 | 10.6 | 9.6 | |
| Withheld, s | 7.2 | 16.1 | 5.7 | 1.5 | |

Each answered the full rate, with no retry, and no prompt hold expired. The host disturbed the three runs without caps, but the quiet run with caps missed too. So the one pass of [1533](1533-confirmed-payments-with-slack.md) was not repeated,
although the CPU for a payment is the same. These runs cannot show what caps cost.

`aa855f65` ran between them, for 10 s each, under the same generator through `--program`.

| Run | 7 | 9 | 13 |
|---|---|---|---|
| Seed | 2723451670 | 2513394045 | 1926563633 |
| Answered a second | 35,195 | 36,706 | 33,552 |
| Holds: p50; p99 | 105; 9.1 s | 73; 6.5 s | 129; 10.7 s |
| Prompt holds that expired | 10,905 | 952 | 21,269 |
| CPU for a payment, µs | 357 | 320 | 374 |
| Withheld, s | 1.4 | 0.4 | 2.5 |

## `drill site-loss --confirmed`

Run 12 had seed 3053774807, and 2.2 s withheld. The outage took 29 ms, the full rate was answered, and no prompt hold expired. **It missed the drill's 20 ms:** while one site served alone, holds had a p99 of 37 to 47 in each 10 s, and 44 in the worst second after the failover.
In the 10 s in which the other site came back it was **257,** with 541 in the worst second of the run, and then 55, 97 and 30. The feeds had a p99 of 449 and 274 over the run, and 14,131 attempts were retried.
In [1203](1203-the-redesigned-node-at-full-size.md), on 3 million accounts, the worst 10 s had 4.4 s and the run 482,558 retries.
