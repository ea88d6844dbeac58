# 319 Speed and drills at full size, run by run

**Status:** Current. Each series had a fresh 32-core AMD EPYC virtual machine with one disk, and most used [this script](../experiments/series/README.md). Runs had 30 million accounts and 40,000 transfers a second
unless a row says otherwise. No run reported a violation. Times are in ms, and rows are in the order of the runs. *Stolen* is the CPU time, in seconds, that the hypervisor withheld during the whole command. *Late* is 20 ms or more.

A fresh virtual machine is slow when it first touches its memory. So, unless a series is called *untouched*, we filled most of its memory once and freed it before the first run.

## `9e6ae786` against `d1827beb` and `4ca2a5c`

Rows without a commit are `9e6ae786`. The older commits had two short runs each, for lack of time.

| Run | Seed | Stolen | Opening, s | Answered a second | p50 | p99 | p99.9 | Slowest | Late | Floor p50, p99.9 | CPU, µs |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 120 s | 4146925782 | 7 | **15.5** | 40,011 | 5.64 | 7.78 | 10.4 | 23.9 | 203 | 3.06, 5.7 | 169 |
| `d1827beb`, 20 s | 4288956348 | 1 | 60.1 | 39,960 | 8.16 | 11.6 | 14.3 | 20.4 | | 3.13, 5.0 | 231 |
| `4ca2a5c`, 20 s | 3472149476 | 8 | 12.6 | 39,923 | 16.0 | 49.0 | 59.2 | 74.3 | | 3.61, 20.8 | 327 |
| 120 s | 955597598 | 2 | **15.2** | 39,985 | 5.45 | 7.10 | 8.26 | 16.9 | 0 | 2.99, 4.7 | 165 |
| `d1827beb`, 20 s | 3729103556 | 1 | 61.5 | 39,965 | 8.34 | 12.7 | 18.6 | 29.0 | | 3.12, 5.9 | 233 |
| `4ca2a5c`, 20 s | 595528757 | 8 | 13.0 | 39,911 | 15.2 | 56.0 | 84.6 | 101 | | 3.52, 37.3 | 335 |
| 120 s | 76237718 | 1 | 13.1 | 40,003 | 5.47 | 7.11 | 8.57 | 17.0 | 0 | 3.01, 5.0 | 162 |
| 2,000/s, 10 s | 3904766131 | 0 | 15.4 | 2,009 | 5.58 | 13.5 | 18.1 | 22.0 | 5 | 2.91, 8.6 | 1,371 |
| `overload`, 16 s, a million accounts | 132188268 | 0 | 0.6 | 141,014 | 29.5 | 257 | 471 | 564 | 1,688,456 | 3.11, 8.5 | 64 |
| `upgrade` from `d1827beb` | 500986044 | 1 | 59.7 | 40,003 | 12.1 | 12,627 | 13,534 | 14,064 | 582,765 | 3.31, 224 | 203 |
| 150,000/s, 60 s | 833486537 | 2 | 13.5 | 149,946 | 9.16 | **47.9** | 59.7 | 70.9 | 2,118,220 | 3.76, 54.8 | 69 |
| 250,000/s, 60 s, files in memory | 4126893472 | 3 | 12.0 | 250,045 | 8.82 | 15.9 | 27.9 | 64.3 | 47,552 | 2.61, 9.3 | 50 |
| 100,000/s, 20 s | 3654261452 | 0 | 14.7 | 99,969 | 10.0 | **23.9** | 29.2 | 34.6 | 61,435 | 5.06, 24.3 | 77 |
| 250,000/s, 60 s | 3043814692 | 1 | 12.8 | **242,499** | 277 | **12,988** | 19,910 | 27,932 | 14,856,439 | 32.5, 161 | 55 |
| 2,000/s, 10 s | 3370040760 | 0 | 15.1 | 1,982 | 5.44 | 10.8 | 28.0 | 36.5 | 30 | 2.88, 18.1 | 1,323 |
| 200,000/s, 20 s | 1312342753 | 427 | 24.0 | **160,539** | 1,066 | **12,732** | 15,784 | 18,577 | All | 35.5, 157 | 61 |
| 2,000/s, 10 s | 945252027 | 91 | 21.8 | 1,983 | **7.03** | 18.0 | 23.5 | 27.7 | 80 | 3.31, 13.5 | 1,534 |
| 250,000/s, 60 s | 2648558155 | 1,282 | 22.5 | **167,063** | 9,594 | **43,845** | 53,464 | 75,349 | All | 26.5, 205 | 62 |

- The 203 late transfers of the first run were one stall, which the benchmark laid to the hypervisor (`host_cpu`).
- **The shared disk limits the higher rates.** The floor, which runs none of the ledger's code, rose with the latency in each of them, and 250,000/s had a p99 of 15.9 once the files were in memory.
  That run has no real fsyncs, so it meets no aim, and its first 10 s had a p99 of 22.4. The disk also seems to slow after minutes of heavy writing: 100,000/s had a p99 of 8.7 in [290](290-speed-and-long-history-at-full-size.md), though on far fewer accounts. We did not test that guess.
- The host was busy in the last three runs. The last had 30 elections, and no other but `upgrade` had any.
- At 2,000/s, nearly all late transfers came in the first moments after the accounts were opened.
- `overload` passed. It answered 389,447 a second of 499,788, and refusals had a p99 of 4.2. `upgrade` passed, with a stop of 15.2 s and a switch of 5 ms.

## Drills, payments and shapes at `9e6ae786`

These shared one quiet machine, with at most 3 s stolen in any run, and are grouped by kind. The drills of the first table had `--seconds 15`, and `rejoin` 50.

| Run | Seed | Gap | p99 | Worst second | Floor p99.9 | Result |
|---|---|---|---|---|---|---|
| `site-loss` | 103955265 | 39 | 16.6 | 38.7 | 12.5 | Passed. The late transfers came at the loss and at the return |
| `link-cut` | 383338339 | 155 | 14.1 | 161 | 8.3 | Passed |
| `leader-kill` | 2263578681 | 43 | 10.5 | 46.3 | 32.8 | Passed. The gap came with a burst of writes after the return |
| `replace-machine` | 3155632186 | 23 | 7.96 | **24.5** | 5.5 | **Missed,** in the second of the kill |
| `rolling-restart` | 1796591539 | 9 | 9.06 | 15.3 | 7.8 | Passed |
| `power-loss` | 4079556037 | 5,823 | 5,954 | 6,366 | 53.5 | Passed, with service 4.28 s after the start |
| `rejoin` | 450288430 | 46 | 59.3 | **88.6** | 75.4 | **Missed,** though done in 49.1 s |
| `--confirmed`, 10 s | 1482686410 | | 12.5 | 14.3 | 7.6 | p99 of posts, voids and the feed: 12.9, 12.9, 35.9 |
| The same | 1152606369 | | **128** | 170 | 149 | **Missed:** 86.8, 89.8, 231. We cannot tell whether the host or the nodes slowed the disk |
| The same | 3451642686 | | 14.1 | 15.3 | 8.5 | 14.5, 14.4, 36.2 |
| ... 20 s, 2 million accounts, site b down | 3721561131 | | 16.7 | 17.9 | 7.1 | 16.7, 16.8, 45.2 |

The next had 300,000 accounts and `--seconds 8`. We had no time to trace the three misses, or for third runs.

| Drill | Seed | Fault | `slow_ms` | Gap | Elections, removals |
|---|---|---|---|---|---|
| `slow-leader` | 3219140754 | 60 away | **600** | 195 | 12, 1 |
| | 1272398484 | 49 away | 500 | 77 | 12, 1 |
| `stutter` | 3313902225 | Stops for 32 after each 124 | **600** | 35 | 12, 1 |
| | 1305985368 | 49 after each 161 | 300 | 53 | 12, 1 |
| `slow-disk` | 1179646638 | Fsyncs of 93 | 0 | 13 | 12, 1 |
| | 4033544073 | 25 | 0 | 10 | 12, 1 |
| `slow-follower` | 3728494856 | Fsyncs of 65 | 0 | 5 | 0, 1 |
| `slow-site` | 263210126 | Fsyncs of 275 | 300 | 175 | 0, 1 |
| | 2162841703 | 174 | 200 | 170 | 0, 1 |
| `slow-link` | 2847195795 | 380 longer in 3.2 s | 700 | 8 | 0, 1 |
| | 1733081403 | 345 in 2.4 s | 700 | 6 | 0, 1 |
| `lossy-link` | 4107204518 | 7.0% | 400 | 195 | 36, 4 |
| | 722291666 | 9.6% | 400 | 193 | 12, 2 |
| `thin-link` | 3778951091 | 53 of 85 Mbit/s | 400 | 23 | 0, 1 |
| | 3362665945 | 70 of 85 | 800 | 14 | 0, 1 |
| `mild-loss` | 3143758247 | 1.0% | 700 | 4 | 0, **1** |
| `mild-syncs` | 1742387483 | Fsyncs of 15, which gave a p99 of 40 | 7,000 | 26 | 0, 0 |
| `disk-full` | 1294207016 | Full for 7 s | 0 | 7,011 | 0, 0 |
| `leader-pause` | 2637824153 | | 200 | 145 | 12, 1 |

The shapes had a million accounts and 8 s. `tax-deadline` and `ticket-sale` had 20 s, as did `payroll` over HTTP/2. Each p99 is that of the worst 10 s. None had an election.

| Shape | gRPC: seed | p99 | Reads' p99 | Late | HTTP/2: seed | p99 | Reads' p99 | Late |
|---|---|---|---|---|---|---|---|---|
| `contract` | 3749797037 | 6.9 | 6.9 | 0 | 371922082 | 7.0 | 7.0 | 0 |
| `friends` | 1571027440 | 7.1 | 7.1 | 0 | 3409427381 | 7.4 | 7.4 | 0 |
| `shopping` | 1056907967 | 7.0 | 7.1 | 0 | 1862298057 | 7.1 | 7.2 | 0 |
| `payroll` | 2338180183 | 14.8 | 8.6 | 0 | 3086374560 | 17.6 | 10.3 | 2,000 |
| `direct-debits` | 4102785599 | 10.6 | None | 0 | 2064302237 | 13.9 | None | 0 |
| `tax-deadline` | 3903887733 | 7.3 | 12.4 | 0 | 2313524366 | 7.8 | 13.1 | 0 |
| `benefits` | 1643661878 | 6.9 | 6.9 | 0 | 3315253774 | 7.0 | 7.0 | 0 |
| `correspondents` | 809227479 | 7.1 | 7.1 | 0 | 521288895 | 6.9 | 6.9 | 0 |
| `sweeps` | 723983277 | 7.1 | 7.0 | 0 | 2442250036 | 7.3 | 7.1 | 0 |
| `gridlock` | 3764837915 | 7.5 | 7.5 | 0 | 106287177 | 7.3 | 7.4 | 0 |
| `standing-orders` | 491330283 | 15.6 | 15.1 | 180 | 3918466003 | 14.6 | 14.1 | 120 |
| `ticket-sale` | 1722238558 | 18.2 | 17.8 | 2,175 | 4114518775 | 18.4 | 18.3 | 2,709 |
| `flaky-network` | 3389478477 | 7.4 | 12.3 | 0 | 92554739 | 7.4 | 12.4 | 0 |
| `payday-morning` | 277281339 | 10.3 | 10.4 | 0 | 3047145442 | 10.4 | 10.5 | 17 |
| `aggregator` | 3504256862 | 7.1 | 7.1 | 0 | 2441812264 | 7.3 | 7.4 | 0 |

The contract over HTTP/1.1 (seed 2947477321) had 8.0 and 7.9. Its 1,400 late transfers all came at the start, as did most of `ticket-sale`'s.

## After the last fixes, at `1b93ef2e`

At most 1 s was stolen in any run.

| Run | Seed | p50 | p99 | Worst 10 s | Late | Floor p50, p99.9 | CPU, µs | Result |
|---|---|---|---|---|---|---|---|---|
| 20 s | 472209391 | 5.55 | 7.11 | 7.16 | 0 | 2.99, 4.6 | **165** | Opening took 13.6 s |
| 150,000/s, 60 s | 2654939266 | 7.31 | **23.9** | 30.3 | 280,280 | 3.31, 21.0 | 71 | **Missed,** though the first 10 s had a p99 of 10.5 |
| `site-loss`, 15 s | 1150065505 | 11.5 | 18.3 | 19.7 | 6,952 | 3.02, 19.1 | 186 | Passed, with a gap of 38. p99 was calm only after 3 s, because of a stall of 41 |
| `ticket-sale`, HTTP/2, 20 s, a million accounts | 3239734762 | 5.65 | 14.4 | 14.7 | 539 | 2.93, 6.6 | 182 | |
| `link-cut`, 15 s | 1653558970 | 11.6 | 15.5 | 81.7 | 7,505 | 2.96, 6.3 | 152 | Passed, with a gap of 161 |

## Earlier commits

| Commit | Run | Seed | Stolen | Result |
|---|---|---|---|---|
| `229cab29`, untouched | `link-cut` | 1636108843 | 1 | Passed, with a gap of 157. Opening took 22.4 s |
| | `recover` | 3044890695 | 4 | Passed. The longer of its two gaps was 21 s |
| | `leader-kill` | 764601775 | 4 | **Missed:** a gap of 130, which came 37 s after the kill. The disk stalled (a floor p99.9 of 219), twice beside bursts of our writes. p99 was 87 |
| `e16204be` | `--confirmed`, 10 s, 2 million accounts | 3031858683 | 0 | p99 of holds, posts, voids and the feed: 14.7, 15.3, 15.1, 43.3 |
| | The same | 175296909 | 0 | 13.3, 14.1, 14.3, 40.5 |
| | `site-loss --confirmed`, 12 s, 2 million | 483213629 | 0 | Passed, with a gap of 45. With the loss and the return: 21.3, 20.7, 20.6, 71.1 |
| | `cold-history` | 14087593 | 2 | Passed. A typical second's p99 was 7.0 empty, 7.4 cold, 7.8 beside the flood, and 17 with random IDs |
| `2f952ce3`, untouched | 20 s | 330044437 | 0 | **Missed:** p99 of 15.6, 2,584 late, and 25.6 s to open. This was the machine's first run |
| | 250,000/s, 60 s | 3460454517 | 4 | **Missed:** 237,821 a second. p99 was 23 in the first 10 s and 18,455 in all, with a floor of 25.8 |
| | `overload`, 600,000 offered, a million accounts | 3626503587 | 1 | Passed: 400,747 a second, and refusals' p99 of 7.5 |
| | 15 s, without huge pages | 2053823698 | 1 | p99 of 7.33, none late, 169 µs, 2.74 GB |
| | 15 s | 1443145137 | 0 | p99 of 7.20, none late, 166 µs, 3.14 GB |
| | `--confirmed`, 10 s, 2 million, site b down | 733078155 | 0 | **Missed:** 40.2, 35.0, 36.4, 95.3, through one unexplained stall of 106 |
| | The same with both sites | 2064324020 | 0 | 12.3, 12.8, 12.6, 35.3 |
| | `rejoin` | 264905032 | 3 | **Missed:** 62.3 s, a worst second of 210, and over 60 GB. The floor was 12.0, 144 |
| `d05d6aa6`'s changes and [a trial](../experiments/start-in-turns/README.md) | `rejoin` | | 4 | 51.6 s. **Missed:** a worst second of 109, with the disk at 1,000 MiB/s and a floor p99.9 of 92 |
| | `object-store-down`, 600 s | 4151756732 | 279 | Passed. The wiped store was whole after 40 s. p99 was 12.8, and 25.9 in the worst 10 s |
| | `flapping`, 600 s, 3 million accounts, files in memory | 3831124292 | 278 | Passed, with 3 removals of a stuttering node. It ran at the same time as the row above |

Trial builds also ran on these machines:

- Six runs at 250,000/s for 15 s compared huge pages, the archive's fsyncs ([291](../decisions/291-the-archive-keeps-up-on-a-slow-disk.md)) and fat LTO, with 71 to 127 s stolen in each. **All missed.** Two kept up, with a p99 of 82 and 85,
  and four answered 170,000 to 238,000 a second. An `overload` after them answered 372,000. Fat LTO took 567 s to build, against 143.
- `replace-machine` **missed** with a worst second of 20.7, and `rejoin` **failed** when a line of debugging panicked. We did not see that run's count of violations. [303](../decisions/303-catching-up-writes-less-and-evenly.md) has both.
- Over HTTP/2, `payroll` had a p99 of 18.9 to **22.4,** `ticket-sale` **20.4 and 24.2,** and `standing-orders` 16.2 and **22.0.** Decision 297 discusses them.
- Ten kinds of traffic [from a Go client](../experiments/front/README.md) ran for a few seconds each. `singles`, `invoices` and `mixed` had a p99 under 20. **The other seven missed:** `splits` 24, `files` 31, `timers` 57,
  `books` 70, `apps` 89, `junk` 1,667 and `pools` 1,715, each for its slowest kind of call.

## Not run

Ten minutes of `healthy`; `long-history` and `mass-expiry` again; a third run at 250,000/s; the shapes and the gray drills on 30 million accounts; three runs of each drill;
and the contract benchmark just before and after the audit log, the roles and the members' metrics.
