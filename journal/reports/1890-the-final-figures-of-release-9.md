# 1890 The final figures of release 9

**No run had a wrong answer, a failure or an unanswered request.**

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
