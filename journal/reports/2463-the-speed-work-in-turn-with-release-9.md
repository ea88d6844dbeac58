# 2463 The speed work, in turn with release 9

**On a quiet host the contract load now stays under 20 ms, with a p99 of 17 to 19 ms where release 9 has 22 to 24. Every aim of this work is still missed.**
Execution takes a fifth less CPU at 40,000 payments a second, but the whole payment only 2 to 5% less, because the API and replication took a little more.

*New* is `57097003`, and release 9 is `ee03c792`. Both were built for release, and [`speed.py`](../experiments/speed/README.md) ran them in turn, three times each, on 30 million accounts with real fsyncs.
The machine was an idle 32-core EPYC with one disk, and its memory had been touched. Every run is listed in order. None had a wrong answer or an unanswered request, or let a prompt hold expire.
Times are in ms. *Withheld* is the time for which the cores waited for the host. Reports [2330](2330-where-a-payments-time-goes.md) and [2360](2360-where-a-lone-sites-time-goes.md) have the phases.

| | The aim | New | Release 9 |
|---|---|---|---|
| 40,000 confirmed: the worst p99 | 15 | 35.5, 18.5, 17.3 | 30.6, 22.4, 23.7 |
| ... the median | 8 | 18.7, 10.2, 9.8 | 15.7, 12.4, 12.3 |
| ... µs for a payment | 220 | 302, 311, 314 | 319, 322, 321 |
| 60,000 confirmed: the worst p99 | 20 | 116, 59, 81 | 2,470; 2,305; 229 |
| A site lost: p99 in the first 10 s | 20 | 39, 38, 35 | 56, 41, 45 |
| 250,000 plain: the worst p99 | 20 | 70, 23, 24 | 128, 24, 38 |

The host was busy in the first turn, and withheld most from the new program's run at 40,000. The 10 s around a site's return are no better than before.
HTTP/2, caps, payrolls, lookups, twelve nodes and a rejoin were not compared.

## 40,000 confirmed payments a second over gRPC, for 20 s

| Program | Seed | Withheld, s | Floor | p50; p99; p99.9 | Worst step's p99 in the worst 10 s | µs for a payment | ... for execution | Retries |
|---|---|---|---|---|---|---|---|---|
| Release 9 | 1184885483 | 70.6 | 4.0 | 15.7; 27.7; 33.5 | 30.6 | 319 | 111 | 0 |
| **New** | 381958073 | 169.8 | 5.1 | 18.7; 33.2; 40.0 | 35.5 | 302 | 86 | 0 |
| Release 9 | 504142010 | 4.6 | 3.3 | 12.4; 20.9; 24.9 | 22.4 | 322 | 111 | 0 |
| **New** | 1022593918 | 1.8 | 3.3 | 10.2; 17.4; 21.3 | 18.5 | 311 | 90 | 0 |
| Release 9 | 3461388384 | 1.2 | 3.2 | 12.3; 21.6; 28.0 | 23.7 | 321 | 114 | 0 |
| **New** | 2600748311 | 1.2 | 3.2 | 9.8; 16.6; 19.7 | 17.3 | 314 | 90 | 0 |

## 60,000 confirmed, for 20 s

| Program | Seed | Withheld, s | Floor | p50; p99; p99.9 | Worst step's p99 in the worst 10 s | µs for a payment | ... for execution | Retries |
|---|---|---|---|---|---|---|---|---|
| Release 9 | 672432220 | 56.1 | 4.8 | 26.7; 1211.7; 2869.8 | 2,469.8 | 277 | 111 | 401,076 |
| **New** | 4064082662 | 21.8 | 3.7 | 15.3; 71.9; 130.3 | 116.0 | 250 | 75 | 133 |
| Release 9 | 4079043164 | 8.8 | 3.7 | 20.1; 1553.7; 3544.7 | 2,304.8 | 294 | 120 | 419,711 |
| **New** | 604093468 | 1.4 | 3.5 | 14.4; 47.0; 60.5 | 59.0 | 256 | 81 | 4 |
| Release 9 | 1967879472 | 0.3 | 3.4 | 17.2; 142.6; 538.4 | 228.6 | 284 | 119 | 69,688 |
| **New** | 273314021 | 46.8 | 3.4 | 14.8; 64.7; 138.9 | 81.2 | 237 | 73 | 4,492 |

## 250,000 plain, for 12 s

| Program | Seed | Withheld, s | Floor | p50; p99; p99.9 | Worst step's p99 in the worst 10 s | µs for a payment | ... for execution | Retries |
|---|---|---|---|---|---|---|---|---|
| Release 9 | 1219866831 | 31.0 | 5.1 | 19.3; 118.5; 277.9 | 128.2 | 56 | 16 | 136,973 |
| **New** | 1617476065 | 36.9 | 5.3 | 19.4; 67.2; 115.1 | 70.1 | 55 | 15 | 12,776 |
| Release 9 | 3285383074 | 0.7 | 3.7 | 14.5; 24.1; 31.2 | 24.2 | 58 | 17 | 0 |
| **New** | 2520710733 | 0.4 | 3.6 | 13.2; 22.3; 28.8 | 22.6 | 56 | 15 | 0 |
| Release 9 | 3096274771 | 2.8 | 3.8 | 15.0; 37.3; 66.2 | 38.2 | 58 | 17 | 1,768 |
| **New** | 2503867397 | 1.2 | 3.7 | 13.2; 24.3; 29.9 | 23.9 | 54 | 15 | 0 |

## `drill site-loss --confirmed --seconds 24`

| Program | Seed | Withheld, s | Floor | p50; p99; p99.9 | Worst step's p99 in the worst 10 s | µs for a payment | ... for execution | Retries | Outage | p99 of each 10 s |
|---|---|---|---|---|---|---|---|---|---|---|
| Release 9 | 237201739 | 190.3 | 4.7 | 36.7; 351.1; 877.5 | 670.5 | 318 | 97 | 166,630 | 70 | 56, 48, 670, 142, 558 |
| **New** | 1265979173 | 13.6 | 3.5 | 30.4; 93.9; 160.8 | 156.2 | 322 | 81 | 1,006 | 50 | 39, 41, 144, 71, 23 |
| Release 9 | 3597901048 | 1.3 | 3.4 | 32.0; 95.0; 145.1 | 155.2 | 332 | 99 | 660 | 55 | 41, 43, 115, 100, 23 |
| **New** | 1650551257 | 2.9 | 3.4 | 30.4; 100.0; 148.6 | 148.0 | 327 | 83 | 1,270 | 44 | 38, 40, 136, 76, 23 |
| Release 9 | 1073735708 | 1.2 | 3.4 | 30.9; 177.1; 215.7 | 205.7 | 315 | 96 | 1,015 | 109 | 45, 41, 153, 194, 27 |
| **New** | 2420555626 | 1.0 | 3.3 | 28.7; 204.6; 248.8 | 243.2 | 298 | 78 | 927 | 88 | 35, 36, 146, 239, 17 |
