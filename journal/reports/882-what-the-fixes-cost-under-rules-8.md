# 882 What the fixes cost under rules 8

**`4a1c57bf` and `27089529` had the [clock probes](../decisions/790-a-leader-probes-a-peers-clock.md), which are now undone,** so their figures are not today's. [940](940-the-fixes-at-full-size.md) measures the code without them.

With them, p50 was 2.4 floors, against 1.9 at `45a28ac3`. All three benchmarks of `4a1c57bf` missed 20 ms in their worst 10 s, and three of its seven drills missed a limit. No run had a violation.

A model ran each pair of commits in turn on a fresh 32-core EPYC virtual machine with one disk, at full size unless marked. A cell lists every run in order, and misses are in bold.
The *floor* is [one round trip and one fsync](../../docs/performance.md#method), measured during the run.

## At `4a1c57bf`, with probes
There was no warm-up, and no run reported a failure.

| | `45a28ac3` | `4a1c57bf` |
|---|---|---|
| `bench --seconds 30`: p50, ms | 5.8, 5.8, 7.1 | 7.6, 7.6, 7.4 |
| ... p99, ms | 10.3, 19.5, **583** | **20.4, 26.1**, 15.2 |
| ... p99 of the worst 10 s, ms | Not recorded | **86.6, 61.6, 20.4** |
| ... the slowest, ms | **45, 47, 877** | **170, 112, 46** |
| ... transfers that took 20 ms or more | **2,269; 10,624; 169,892** | **12,413; 16,465; 4,246** |
| ... the floor's p50, ms | 3.06, 3.06, 3.58 | 3.15, 3.13, 3.10 |
| ... the floor's p99.9, ms | 11, 23, 647 | 117, 78, 19 |
| ... CPU for a transfer, µs | 180, 159, 161 | 175, 177, 168 |
| ... disk writes for a transfer, kB | 3.9, 4.2, 4.0 | 3.9, 4.0, 3.8 |
| ... the largest node, GB | 3.1, 3.1, 3.2 | 3.1, 3.2, 3.1 |
| `drill site-loss --seconds 20`: without service, ms | 37, 43, 33 | **311**, 38, 47 |
| ... p50, ms | 11.8, 11.7, 11.7 | 12.1, 12.0, 11.8 |
| ... p99, ms | 16.7, 15.2, 15.7 | **5,637, 25.2**, 17.2 |
| ... p99 of a second that missed its limit, ms | None | **6,700, 39.6**, none |
| ... the floor's p99.9, ms | 18, 11, 13 | 475, 29, 12 |
| ... CPU for a transfer, µs | 188, 188, 186 | 181, 201, 191 |

The first `site-loss` of `4a1c57bf` also fell behind: from 7 s to 20 s it answered **485,679** of the 518,133 transfers that were due. Four more drills ran once, on that commit only.

| Drill | Without service | p50, p99 and the slowest, ms | The floor's p99.9, ms | Also |
|---|---|---|---|---|
| `link-cut --seconds 20` | 160 ms | 11.9, 15.2, 218 | 8.6 | Passed |
| `retry-storm --seconds 20` | 6 ms | 7.0, 9.8, 19.7 | 6.0 | Passed |
| `recover` | 20.6 s | 10.3; 19,286; 24,378 | 59 | Passed, with 47 elections that were not traced. No other run had one |
| `rejoin` | 262 ms | 17.4, 119, 760 | 356 | It caught up in **76.5 s,** had a p99 of **672 ms** in its worst second, and held **over 60 GB** of disk. The largest node took 4.3 GB |

The worst misses of both commits came with a slow floor. We cannot tell whether the host or the nodes slowed the disk, so these runs neither show nor rule out that the fixes lengthened the tail or the catch-up.

## Earlier commits

| `drill rejoin` | `45a28ac3` | `4702c5b8` |
|---|---|---|
| Catching up, s | 48.7, 47.0, 47.9 | 45.9, 45.6, 46.5 |
| p99 of the worst second, ms | **63.5, 52.3, 25.9** | **37.0, 34.8, 29.4** |
| The lab's disk, GB | **61.0**, 54.2, 54.3 | 53.9, 53.9, 55.2 |

| | `45a28ac3` | `27089529`, with probes |
|---|---|---|
| `bench --seconds 20`: p50, ms | 6.6, 5.5, 5.6 | 7.0, 6.9, 7.0 |
| ... p99, ms | **67.3** (the floor's p99.9 was 179), 7.0, 7.3 | 9.6, 9.4, 11.5 (**28.4** in its worst 10 s, and the floor's p99.9 was 58) |
| ... CPU for a transfer, µs | 171, 164, 166 | 175, 171, 175 |
| `slow-follower`, 12 s on 300,000 accounts: p99, ms | 7.9, 7.2, 7.3 | 9.5, 9.3, 9.0 |
| `leader-pause`, likewise: without service, ms | 148, 147, 148 | 149, 139, **151** |
| `bench --confirmed --seconds 10 --accounts 300000`: p99, ms | 14.3, 13.1, 13.6 | **81, 26, 47** |

`4702c5b8`, which has no probes, [misses with confirmed payments too](../bugs/ledger-73-confirmed-payments-miss-their-aims.md#later-misses-with-both-sites).
