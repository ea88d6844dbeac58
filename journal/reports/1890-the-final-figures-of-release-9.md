# 1890 The final figures of release 9

**None of 57 runs had a wrong answer, a failure or an unanswered request.** The rolling disaster and the loss of the region passed every run, and the targets for CPU and bytes were met in the runs of 60 s.
**Confirmed payments missed their 20 ms in every run,** by 1 to 3 ms on a quiet host. The higher rates missed by far, but the host disturbed all their runs. `link-cut`, one rejoin and one pair of runs with caps missed too.

## Method

Each series had a fresh, otherwise idle 32-core EPYC virtual machine with one disk and real fsyncs. We touched about 100 GB of its memory first, and built with `cargo build --release --locked`.
Unless a row says otherwise, a run had 30 million accounts and 40,000 a second over gRPC. Each had a new seed. Every run is listed, and numbered in the order in which they ran.
*Withheld* is the time for which the cores waited for the host during the whole command, and † marks over 5 s of that. The *floor* is a bare round trip and fsync, measured beside the load: its p50 and p99.9.
Times are in ms unless they say otherwise. Misses are in bold.

## First series, at `6b0b29d6`

### Two short benchmarks

They were to show that nothing had got worse, but the host disturbed both too much for that.

| Run | `--seconds 30` | Seed | Withheld, s | Floor | p50, p99, p99.9 | p99 of the worst 10 s | µs | Bytes |
|---|---|---|---|---|---|---|---|---|
| 1† | `bench --confirmed` | 639454924 | 128.9 | 3.8, 21.2 | 14.2, 29.8, 72.6 | **47.2** for holds, **46.1** for posts. The feeds had **58.7** and **57.0** | 310 | 5,548 |
| 2† | `bench` | 1922570719 | 40.2 | 3.3, 12.0 | 7.6, 20.5, **28.5** | **25.5** | **140.2** | 1,757 |

### `drill rolling-disaster --seconds 10`

All six passed, at the full rate, and no prompt bank's hold expired. In [1042](1042-the-rolling-disaster-at-full-size.md) none of the three with payments did. The drill judges the outage and the pace, and not the 20 ms.

| Run | Load | Cut, s | Seed | Withheld, s | Floor | Outage | The emptied site was back after, s | p99 of each 10 s | Largest node, GB |
|---|---|---|---|---|---|---|---|---|---|
| 3† | Confirmed | 0.25 | 4147218132 | 70.0 | 3.5, 43.9 | 1,277 | 47 | 1,492, 70, 70, 150, 77, 68, 19 | 4.3 |
| 5 | | 1.5 | 1125228822 | 3.5 | 3.3, 14.9 | 1,249 | 43 | 1,368, 48, 55, 68, 61, 51 | 4.3 |
| 7† | | 60 | 1233374316 | 14.7 | 3.5, 209 | 1,276 | 52 | 634, 49, 45, 41, 59, 41, 1,539, 44, 59, 52, 120, 79, 19 | 4.7 |
| 9 | Plain | 0.25 | 45636106 | 1.1 | 3.1, 10.2 | 1,224 | 41 | 1,228, 21, 22, 22, 22, 21 | 3.9 |
| 10 | | 1.5 | 3599605539 | 0.8 | 3.1, 9.1 | 1,216 | 40 | 1,214, 20, 22, 22, 22, 10 | 4.0 |
| 11 | | 60 | 2347151322 | 3.7 | 3.1, 14.5 | 1,223 | 42 | 83, 20, 20, 21, 24, 23, 1,233, 21, 23, 26, 23, 20 | 3.9 |

### `drill region-loss --seconds 20 --holds 100000`

All three passed. **A promotion takes twice as long as in [1143](1143-the-standby-at-full-size.md),** which had 9 to 10 s. We did not trace why. The lag, the loss and the p99 beside a standby are all smaller than there.

| Run | Seed | Withheld, s | Floor | Greatest lag | From the command to service, s | ... to both far sites, s | Transfers lost | p99 while the standby followed |
|---|---|---|---|---|---|---|---|---|
| 4† | 3363865522 | 9.4 | 3.1, 15.4 | 263 | 18.5 | 48 | 4,347 | 11.8 |
| 6 | 3569671355 | 1.8 | 3.1, 45.2 | 269 | 18.9 | 48 | 5,036 | 11.2 |
| 8 | 172061422 | 0.9 | 3.1, 12.1 | 275 | 18.2 | 47 | 6,436 | 11.3 |

### What caps cost in the top rate

This is `bench --confirmed --accounts 3000000 --seconds 10 --rate 120000`, so every run misses its pace and its latency, and exits with 1. Holds waited for 13 to 17 s at p99 and posts for at most 0.2 s, and no prompt bank's hold expired.

| Runs | Seeds | Withheld, s | Floors' p50 | Answered a second without caps | ... with `--caps` | Cost | µs | Declined, % |
|---|---|---|---|---|---|---|---|---|
| 12, 13 | 4062647303, 2872461614 | 1.0, 2.3 | 3.6, 3.6 | 85,417 | 74,905 | **12.3%** | 208, 236 | 5.1, 5.6 |
| 14, 15 | 2970517507, 1158978796 | 3.8, 2.9 | 3.7, 3.7 | 79,146 | 76,495 | 3.3% | 223, 231 | 5.0, 6.3 |
| 16†, 17† | 447912799, 3983033468 | 57.0, 21.6 | 4.9, 4.2 | 67,550 | 65,719 | 2.7% | 254, 245 | 5.0, 8.0 |

The limit is 10%, which the worst pair misses. The four quiet runs average 8%. The two quiet runs without caps differ by 8% themselves, and the last pair's disturbance favours the caps.

### Other drills

| Run | Drill | Seed | Withheld, s | Floor | Outage | p99 of each 10 s | Verdict |
|---|---|---|---|---|---|---|---|
| 18 | `site-loss --seconds 15` | 2324421405 | 1.0 | 3.2, 12.5 | 44 | 19.1, 26.3, 21.9 | Passed. The site came back at second 15 |
| 19 | `link-cut --seconds 15` | 756525173 | 0.6 | 3.1, 6.6 | 162 | 89.5, 20.2 | **Missed:** p99 was back under 20 ms after 7 s, and not 3 |
| 20 | `power-loss --seconds 15` | 4161059103 | 0.9 | 3.1, 28.2 | 5,332 | 5,541, 10.5 | Passed, with service 3.8 s after the processes' start |
| 21† | `rejoin` | 3279081178 | 21.7 | 3.5, 48.9 | 54 | 18, 27, 27, 30, 82, 22, 10 | Caught up in 42.9 s. **Missed:** the worst second had 103.6 |
| 22† | `rejoin` | 1898732162 | 5.1 | 3.3, 11.5 | 12 | 18, 25, 26, 28, 30, 11, 12 | Caught up in 37.7 s. The worst second had 40.5, which meets the target of 50 and **misses** the drill's 20 |

## Second series, at `a8af70f0`

Its nodes have the same code as the first's. *Old* is `aa855f65`, under the new generator through `--program`. **From run 33 to run 48 the host withheld up to 6 cores.**
So the new program had one quiet plain run, and the old one two. No quiet run at a higher rate was taken. `rolling-restart` and `power-loss --confirmed` were planned, and did not fit.

### `bench --confirmed`

No prompt bank's hold expired with the new program. With the old one 6,844, 2,582, 26,753 and 36,553 did. Every run exited with 1.

| Run | Load | Seed | Withheld, s | Floor | Answered a second | Holds' p50, p99, p99.9 | Worst 10 s: holds, posts, voids, returns | To the payee's and payer's feed, p99 | µs | Bytes |
|---|---|---|---|---|---|---|---|---|---|---|
| 23† | A warm-up of 5 s | 97519363 | 17.8 | 3.1, 10.8 | 42,018 | 12.4, 20.3, 24.3 | **20.3,** 19.8, 20.0, 19.5 | 41.0, 39.4 | 381 | 5,713 |
| 25 | gRPC, 60 s | 3788043549 | 1.5 | 3.2, 9.4 | 39,990 | 10.0, 18.4, 22.2 | **20.9, 20.7, 21.2, 20.8** | 38.5, 37.6 | 292 | 5,318 |
| 30 | | 3033464864 | 1.6 | 3.2, 9.3 | 40,034 | 10.5, 18.5, 22.1 | 19.3, 19.7, 19.7, **20.9** | 38.7, 37.9 | 290 | 5,361 |
| 35† | | 3430638006 | 616 | 6.6, 24.3 | 39,969 | 26.1, 84.0, 267 | **218, 71, 71, 177** | **144, 119** | 283 | 5,206 |
| 26 | HTTP/2, 60 s | 3608256125 | 0.8 | 3.2, 9.5 | 39,964 | 10.8, 18.9, 22.6 | 19.8, 19.9, 19.9, **20.6** | 38.5, 37.2 | 307 | 5,400 |
| 31 | | 868065104 | 3.9 | 3.3, 10.5 | 39,987 | 11.8, 20.5, 24.4 | **21.6, 21.7, 21.7, 22.5** | 42.8, 41.7 | 327 | 5,283 |
| 36† | | 229326669 | 804 | 9.8, 44.5 | 40,018 | 46.5, 594, 1,720 | **1,189; 541; 542; 902** | **673, 525** | 293 | 5,312 |
| 24 | Old, gRPC, 10 s | 3015055853 | 0.7 | 4.0, 22.9 | **35,725** | 77; 8.5 s; 10.8 s | **8.5, 9.9, 9.9, 9.1 s** | **8.5, 8.4 s** | 333 | 10,592 |
| 29 | | 1605130952 | 0.3 | 4.0, 66.5 | **35,888** | 84; 7.4 s; 10.4 s | **7.4, 7.7, 7.4, 7.3 s** | **7.6, 7.0 s** | 326 | 9,852 |
| 34† | | 3597053471 | 323 | 5.6, 48.8 | **30,326** | 175; 12.4 s; 14.6 s | **12.4, 12.8, 12.8, 10.3 s** | **12.3, 8.9 s** | 379 | 10,500 |
| 39† | 50,000, 30 s | 813619979 | 268 | 5.9, 36.3 | 49,384 | 26; 1,333; 2,983 | **2,317; 159; 161; 2,941** | **1,381; 215** | 257 | 5,422 |
| 43† | | 276756642 | 311 | 6.6, 23.7 | 49,988 | 32; 1,145; 3,607 | **2,362; 95; 94; 2,325** | **1,196; 150** | 253 | 5,456 |
| 45† | | 724470145 | 353 | 8.2, 47.4 | 49,943 | 36; 1,415; 4,420 | **2,481; 75; 75; 2,545** | **1,460; 131** | 251 | 5,346 |
| 42† | Old, 50,000, 10 s | 4215629840 | 98 | 3.9, 11.1 | **37,036** | 113; 12.9 s; 15.6 s | **12.9, 13.8, 13.8, 12.0 s** | **12.9, 9.3 s** | 336 | 10,009 |

### Plain `bench`

| Run | Load | Seed | Withheld, s | Floor | Answered a second | p50, p99, p99.9 | p99 of the worst 10 s | Over 20 ms | µs | Bytes |
|---|---|---|---|---|---|---|---|---|---|---|
| 28 | 60 s | 2820678909 | 0.3 | 3.0, 5.0 | 40,014 | 6.8, 9.6, 11.1 | 10.0 | 0 | 120 | 1,823 |
| 33† | | 3146524617 | 305 | 4.5, 13.2 | 39,965 | 12.0, 22.9, **30.3** | **27.4** | 72,486 | 132 | 1,756 |
| 38† | | 4048646046 | 225 | 3.7, 11.6 | 39,995 | 9.6, 18.2, **22.0** | 19.3 | 7,870 | 130 | 1,710 |
| 27 | Old, 60 s | 757686363 | 0.4 | 3.0, 4.8 | 40,018 | 5.8, 7.8, 9.7 | 8.2 | 0 | 167 | 3,666 |
| 32 | | 1821888587 | 0.5 | 3.0, 12.5 | 39,997 | 6.0, 13.6, **21.5** | Just under 20 | 4,306 | 167 | 3,805 |
| 37† | | 3220277692 | 197 | 3.8, 21.6 | 39,965 | 8.7, 18.3, **29.1** | **24.4** | 13,632 | 162 | 3,468 |
| 40† | 250,000, 30 s | 2263790078 | 203 | 6.6, 56.4 | 249,703 | 30; 862; 2,578 | **1,690** | 88% | 50 | 1,363 |
| 44† | | 2210742633 | 349 | 8.0, 39.3 | **232,186** | 51; 7.0 s; 10.1 s | **8.5 s** | 98% | 50 | 1,338 |
| 46† | | 2020980513 | 295 | 7.4, 22.3 | **233,592** | 63; 15.2 s; 23.7 s | **18.7 s** | 99% | 49 | 1,358 |
| 41† | Old, 250,000, 30 s | 1046751380 | 177 | 17, 104 | **214,855** | 821; 19.3 s; 25.6 s | **22.3 s** | All | 54 | 2,635 |

### Drills

| Run | Drill | Seed | Withheld, s | Floor | Outage | p99 of each 10 s | Verdict |
|---|---|---|---|---|---|---|---|
| 47† | `leader-kill --seconds 15` | 4027787115 | 37.5 | 3.3, 10.0 | 21 | 11.9, 18.6 | Passed |
| 48† | `site-loss --confirmed --seconds 15` | 3798695981 | 246 | 6.6, 157 | 154 | 67; 1,001; 687; 47 | **Missed** the 20 ms. No prompt bank's hold expired |
| 49 | `rejoin` | 3532283217 | 1.2 | 3.2, 11.1 | 13 | 18, 24, 25, 26, 24, 19, 9 | Caught up in 41.3 s. The worst second had 34.6, which meets the 50 and **misses** the drill's 20 |

## Third series, at `65092bfa`

Runs 18 and 19 led to [a change](../decisions/1720-the-api-reads-calls-less-often.md#at-full-size): a lone site's API keeps its short interval. With both sites nothing differs.
The manual takes `site-loss` and `link-cut` from here, and all else from above. The drills had `--seconds 15`.

| Run | | Seed | Withheld, s | Floor | Outage | p99 of each 10 s | Verdict |
|---|---|---|---|---|---|---|---|
| 50 | A warm-up: `bench` for 3 s | 3764745863 | 0.1 | 3.0, 5.1 | | 10.3 | Passed |
| 51 | `site-loss` | 4020877989 | 0.3 | 3.0, 9.4 | 42 | 16.9, 24.8, 20.1 | Passed |
| 53 | | 2186757652 | 0.7 | 3.0, 8.7 | 44 | 17.1, 23.4, 21.2 | Passed |
| 55 | | 3799789398 | 0.3 | 3.0, 10.7 | 22 | 16.7, 24.8, 21.7 | Passed |
| 52 | `link-cut` | 1742229741 | 0.4 | 3.1, 8.0 | 162 | 85.0, 20.3 | **Missed:** p99 was back under 20 ms after 4 s, and not 3 |
| 54 | | 1872211279 | 0.3 | 3.1, 7.5 | 160 | 85.1, 20.9 | Passed, after 1 s |
| 56 | | 3774123951 | 0.5 | 3.1, 7.0 | 159 | 91.0, 20.4 | **Missed,** after 4 s |
| 57 | `site-loss --confirmed` | 2025389270 | 1.1 | 3.4, 281 | 156 | 35, 139, 283, 19 | **Missed** the 20 ms. No prompt bank's hold expired. The longest pause came as the site returned |
