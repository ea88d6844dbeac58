# 230 The redesigned node at full size, run by run

**Status:** Current. Each series had a fresh 32-core virtual machine, and used [this script](../experiments/series/README.md). Runs had 30 million accounts and 40,000 transfers a second
unless a row says otherwise. None that finished had a violation or an unanswered request. Times are in ms. *Stolen* is the CPU time, in seconds, that the hypervisor withheld during the whole command.

## Against `d1827beb`, alternately

The rows are in the order of the runs. The old commit ran for 30 s, and the new for 60 s; at 250,000/s for 15 s; and at 2,000/s for 10 s on a million accounts. *Late* is 20 ms or more, with the unexplained in brackets.

| Commit, rate | Seed | Stolen | p50 | p99 | p99.9 | Slowest | Late | Floor p50, p99.9 | CPU, µs | Bytes | GB | Opening, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `d1827beb` | 331472034 | 22 | 10.3 | 18.7 | 24.9 | 49.3 | | 3.31, 8.1 | 248 | 4,136 | 2.35 | 76.7 |
| `34c1ae92` | 1664539247 | 11 | 6.11 | 12.0 | 39.1 | 84.4 | 4,470 (3,785) | 3.17, 20.2 | 212 | 3,745 | 2.74 | 12.8 |
| ... 250,000 | 500416791 | 33 | 47.2 | 3,490 | 4,382 | 4,889 | 3,685,199 (all) | 4.92, 19.0 | 71 | 2,692 | 3.14 | 12.8 |
| ... 2,000 | 1395012962 | 0 | 5.57 | 7.64 | 9.21 | 13.4 | 0 | 2.92, 4.6 | 1,511 | 18,415 | 0.23 | |
| `d1827beb` | 981684015 | 1 | 8.47 | 12.1 | 15.8 | 22.4 | | 3.14, 6.0 | 238 | 4,450 | 2.36 | 65.1 |
| `34c1ae92` | 3996376400 | 1 | 5.58 | 7.37 | 9.55 | 17.6 | 0 | 3.00, 5.5 | 206 | 3,875 | 2.72 | 11.7 |
| ... 250,000 | 3904724138 | 0 | 23.9 | 79.1 | 110 | 142 | 2,784,866 (all) | 3.62, 9.4 | 64 | 2,693 | 2.86 | 11.8 |
| ... 2,000 | 1727045869 | 0 | 5.21 | 7.14 | 9.85 | 12.4 | 0 | 2.79, 5.2 | 1,385 | 22,638 | 0.23 | |
| `d1827beb` | 211275958 | 1 | 8.33 | 11.7 | 14.5 | 25.6 | | 3.14, 6.6 | 234 | 4,457 | 2.35 | 58.8 |
| `34c1ae92` | 2031398292 | 113 | 6.25 | 18.1 | 23.2 | 47.2 | 9,944 (9,876) | 3.23, 10.8 | 210 | 3,733 | 2.77 | 12.6 |
| ... 250,000 | 1032830325 | 83 | 35.0 | 129 | 169 | 242 | 3,470,042 (all) | 4.03, 14.3 | 64 | 2,660 | 2.90 | 16.3 |
| ... 2,000 | 1498061941 | 1 | 5.61 | 7.86 | 9.73 | 11.3 | 0 | 2.97, 4.5 | 1,541 | 12,421 | 0.23 | |

- Only the first run at 250,000/s had elections (18) or removals (5), as in [liveness-41](../bugs/liveness-41-an-overload-sidelines-busy-nodes.md). It answered 229,000 a second.
- The stall of 84 ms, at 36.9 s, was a `write_burst`, and so probably ours. It holds all of that run's unexplained transfers. We did not find what wrote.
- The third run's three longest stalls count as `ledger`, although 113 s were stolen. The rule asks whether one core stood still, so it cannot see a host that takes a little from every core.
- The link carried 87 to 91 Mbit/s out and 31 to 33 back at 40,000/s, 334 to 336 and 68 to 100 at 250,000/s, and 24 and 17 at 2,000/s.

## Drills, shapes and rates at `ee59ddc4`

The host was busy in all but `disk-full`: 1,700 s were stolen in 950 s. Its disk was slow too, or we made it so; the floor's p99.9 cannot tell which. The rows are in the order of the runs.

| Command | Seed | Stolen | p50 | p99 | Worst 10 s | Slowest | Floor p50, p99.9 | Opening, s | Result |
|---|---|---|---|---|---|---|---|---|---|
| `site-loss` | 1834173641 | 148 | 12.7 | 614 | 1,043 | 1,321 | 3.7, 402 | 21.1 | **Missed.** A gap of 325 at 22 s; the site was started at 15 s. p99 was 1.2 s in a second of serving alone. Calm after 24 s |
| `link-cut` | 804356889 | 57 | 11.9 | 36 | 89 | 212 | 3.1, 14 | 14.8 | Passed. A gap of 157, and calm after 1 s |
| `leader-kill` | 1480212874 | 105 | 8.2 | 54 | 77 | 140 | 3.6, 37 | 15.4 | **Missed.** A gap of 33, as the node returned, but calm only after 9 s |
| `power-loss` | 1788061987 | 81 | 13.6 | 7,809 | 7,963 | 8,598 | 3.8, 260 | 13.6 | Passed. Service 5.47 s after the start, with 4 removals |
| `rolling-restart` | 3709600540 | 132 | 8.1 | 303 | 362 | 413 | 3.7, 276 | 13.9 | **Missed.** A gap of 133 and a worst second of 401, while the first node returned |
| `sweeps`* | 1317598698 | 11 | 6.2 | 17 | 23 | 97 | 3.2, 13 | | **Missed.** Reads 22 |
| `ticket-sale`* | 1892325133 | 38 | 9.3 | 49 | 53 | 71 | 3.3, 9 | | **Missed.** Reads 52 |
| `standing-orders`* | 700654626 | 26 | 10.9 | 117 | 130 | 193 | 3.3, 15 | | **Missed.** Reads 100 |
| `payday-morning`*, HTTP/2 | 1896137726 | 51 | 25.4 | 392 | 443 | 1,264 | 3.4, 28 | | **Missed.** Reads 593, and 377 µs of CPU |
| The contract*, HTTP/1.1 | 3484514316 | 102 | 14.2 | 281 | 382 | 939 | 4.5, 24 | | **Missed.** Reads 385 |
| `overload`* | 2232156950 | 76 | 281 | 1,360 | 2,042 | 2,062 | 4.0, 28 | | **Missed.** 192,000/s of 500,000; refusals' p50 8 and p99 1,160; some attempts got no answer; 12 elections and a removal |
| 100,000/s, 10 s | 3029862146 | 97 | 8.8 | 131 | | 304 | 3.5, 27 | 16.5 | 127 µs |
| 150,000/s, 10 s | 868414448 | 58 | 24.5 | 91 | | 132 | 8.9, 40 | 14.2 | 88 µs |
| `rejoin` | 2374303694 | 549 | 15.7 | 1,658 | 3,316 | 4,521 | 6.8, 1,284 | 17.5 | **Missed.** 111 s, a gap of 1,340, a worst second of 4,302, a node of 4.3 GB, and a lab of over 60 GB |
| `disk-full`, 300,000 accounts | 1694867301 | 0 | 5.5 | 7.4 | 7.6 | 15 | 3.0, 5 | | Passed. Reads 7.4 |
| 200,000/s, 10 s | 917167409 | 59 | 58.6 | 2,144 | | 3,345 | 4.3, 56 | 16.8 | 74 µs, and no election |
| `link-cut` | 758566663 | 85 | 11.8 | 36 | 90 | 204 | 3.0, 30 | 20.0 | Passed. A gap of 162, and calm after 1 s |
| `site-loss` | | 26 | | | | | | | **Unfinished:** the series' time ran out as the site had caught up. One second of that had a p99 of 260 |

\* A million accounts. The shapes ran for 20 s.

## What to look at next

- **A starting node and the floor.** In `site-loss`, `power-loss`, `rolling-restart` and `rejoin`, the floor's own p99.9 was 260 to 1,284 ms. In the two `link-cut` runs, which start no process, it was 14 and 30 on the same host.
  That points to the writes or reads of nodes that start and catch up, on the one shared disk. In `site-loss` the worst second came before any start, so the host has a share too. Separate disks would tell.
- **Not run, for lack of time:** `4ca2a5c`, runs of 120 s, the other shapes, second and third runs of most drills, and enough quiet rates for a plot. The gray drills are in [193](../decisions/193-one-judgement-of-health.md).

## A third series, at `15fcd031` on a quiet host

No run had a violation.

| Run | Seed | Result |
|---|---|---|
| `healthy`, 40 s, a million accounts | 471396248 | **30 elections and 4 removals,** probably [liveness-41](../bugs/liveness-41-an-overload-sidelines-busy-nodes.md) |
| `upgrade` | 3545343787 | A stop of 13.1 s, and a switch of 5 ms |
| `site-loss` | 2532994480 | A gap of 48 ms, and calm after 1 s |
| `replace-machine` | 3800483683 | A gap of 22 ms. The worst second's p99 was **35 ms** |
| `rolling-restart` | 3189598088 | A gap of 43 ms. The worst second's p99 was **43 ms** |
| `standing-orders`, `ticket-sale` and HTTP/1.1, on a million accounts | 1800610579, 228549286, 692083970 | p99 of **27, 41 and 50 ms** in the worst 10 s |
