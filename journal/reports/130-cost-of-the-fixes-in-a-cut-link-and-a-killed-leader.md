# 130 What the fixes cost in a cut link and a killed leader

**Status:** Current. It measures `80f43bbf` and `b828204b`, which have the same code. Some later fixes change how heartbeats are judged and how a site returns. [Report 131](131-cost-of-the-last-fixes.md) measures those without a fault and in `link-cut`, which failed two runs of three there.

- A cut link stops service for 174 to 184 ms, against 171 to 179 before the fixes. All runs were within the limit of 200 ms.
- **One of the three runs of `leader-kill` failed.** While the killed node caught up, service stopped for 54 ms, where the drill allows 50. The other two had 39 and 34 ms, and the old commit had 21 to 27.
- `site-loss` passed all six runs, with no election. The failure in [report 129](129-cost-of-the-fixes-in-a-restart-and-a-failover.md#site-b-is-killed) did not recur, even on the commit that had it, so **its cause is still unknown** and nothing shows that it is fixed.
- **Two of three runs without a fault missed the 20 ms,** with a p99.9 of 49 and 256 ms. The floor was slow in both.

We ran `meridian drill link-cut --seed 11` and then `meridian drill leader-kill --seed 11` on an otherwise idle machine with 32 cores and one disk, three times on each of two commits, alternately.
On a second such machine we did the same with `meridian drill site-loss --seed 11` and `meridian bench --seconds 30 --seed 11`. The drills also had `--keep`, for the nodes' logs.
The load, the terms and the method are those of report 129. The tables list every run in order. No run had a violation or an unanswered request, and every drill was calm 1 s after its fault.
The fault comes at 10 s and is repaired at 60 s. The outage is the longest in the run. The wait for the host covers both commands of a round, so it is listed once.

## The link is cut

`eb8aab4` is from before the fixes. Each run had one grant and no election, and its longest outage began with the cut.

| Commit | Verdict | Outage, ms | p50, ms | p99, ms | p99 with one site, ms | p99 from the repair, ms | Normal after the repair, s | Floor p99.9, ms | Largest node, GB | Opening the accounts, s | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `eb8aab4` | Passed | 179 | 6.2 | 22.6 | 9 to 16 | 13 to 36 | 24 | 11 | 2.10 | 45 | 10 |
| `80f43bbf` | Passed | 174 | 12.0 | 23.4 | 14 to 15 | 29 to 35 | 18 | 24 | 2.77 | 73 | 7 |
| `eb8aab4` | Passed | 173 | 4.6 | 12.2 | 6 to 7 | 10 to 15 | 18 | 7 | 2.07 | 38 | 31 |
| `80f43bbf` | Passed | 177 | 12.1 | 37.5 | 16 to 24 | 11 to 55 | 19 | 37 | 2.79 | 65 | 5 |
| `eb8aab4` | Passed | 171 | 4.1 | 10.8 | 5 to 6 | 10 to 13 | 16 | 7 | 2.07 | 35 | 17 |
| `80f43bbf` | Passed | 184 | 12.1 | 32.2 | 14 to 15 | 44 to 59 | 17 | 28 | 2.79 | 61 | 12 |

The two ranges of the outage overlap. As in report 129, a site that serves alone is slower, and the return of the other site is rougher.

## A leader is killed

Each run had no grant and 12 elections, a count that includes planned transfers of leadership.

| Commit | Verdict | Outage, ms | It began at, s | p50, ms | p99, ms | p99.9, ms | Normal after the node's start, s | Floor p99.9, ms | Largest node, GB | Opening the accounts, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `eb8aab4` | Passed | 27 | 10.0 | 6.5 | 10.6 | 16.1 | 34 | 7 | 2.33 | 39 |
| `80f43bbf` | **Failed** | **54** | 68.6 | 8.5 | 14.4 | 49.8 | 43 | 35 | 2.88 | 67 |
| `eb8aab4` | Passed | 25 | 10.0 | 6.8 | 11.4 | 16.1 | 38 | 7 | 2.36 | 36 |
| `80f43bbf` | Passed | 39 | 60.0 | 8.0 | 13.0 | 22.0 | 47 | 7 | 2.91 | 58 |
| `eb8aab4` | Passed | 21 | 10.0 | 6.7 | 11.3 | 16.4 | 38 | 7 | 2.35 | 33 |
| `80f43bbf` | Passed | 34 | 60.1 | 8.1 | 13.5 | 24.0 | 42 | 8 | 2.85 | 61 |

On the new commit the longest pause came when the node returned, or soon after, so we know only that the pause at the kill was no longer. The floor was slow in the failed run, which points to the disk.
The nodes logged `lost contact` 44, 13 and 21 times, against 6 in each run of the old commit. In the first round of the new commit, both drills logged an event loop that stalled for 103 ms, but we do not know in which phase.

## Site B is killed

This section and the next compare the new commit with `d242304d`, which report 129 measured and which has most of the fixes. Each run had one grant and no election.

| Commit | Verdict | Outage, ms | It began at, s | p50, ms | p99, ms | p99 with one site, ms | p99 from B's return, ms | Normal after B's start, s | Floor p99.9, ms | Largest node, GB | Opening the accounts, s | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `d242304d` | Passed | 121 | 10.2 | 12.1 | 30.2 | 14 | 17 to 77 | 53 | 27 | 3.10 | 75 | 6 |
| `b828204b` | Passed | 88 | 60.0 | 11.9 | 23.2 | 14 to 15 | 18 to 64 | 39 | 38 | 3.09 | 60 | 3 |
| `d242304d` | Passed | 105 | 60.0 | 12.0 | 22.5 | 14 to 15 | 13 to 72 | 49 | 31 | 3.10 | 62 | 6 |
| `b828204b` | Passed | 103 | 60.1 | 12.0 | 23.1 | 14 to 17 | 10 to 75 | 49 | 35 | 3.10 | 62 | 4 |
| `d242304d` | Passed | 169 | 60.0 | 12.1 | 24.5 | 14 to 15 | 15 to 145 | 46 | 65 | 3.07 | 62 | 10 |
| `b828204b` | Passed | 106 | 60.1 | 12.0 | 27.3 | 15 | 9 to 163 | 39 | 54 | 3.08 | 67 | 5 |

In five of the six runs the longest pause came as site B's processes were started, not at the kill. The floor was slow in every run, and the nodes share one disk,
so a starting node may be delaying the fsyncs of the others. That is a guess.

No node logged a stalled event loop under the load. While site B caught up, only its nodes logged warnings. They lost contact with a peer 61, 15 and 4 times on `d242304d`, and 1, 7 and 2 times on `b828204b`.
On the new commit they also logged `refusing calls` 1, 7 and 2 times.

## No fault

No run had a `retry`, an election or a grant.

| Commit | p50, ms | p99, ms | p99.9, ms | Slowest, ms | Floor p99.9, ms | CPU for a transfer, µs | Bytes written for a transfer | Largest node, GB | Opening the accounts, s |
|---|---|---|---|---|---|---|---|---|---|
| `d242304d` | 8.9 | 13.1 | 16.5 | 22 | 6.8 | 239 | 4,345 | 2.35 | 64 |
| `b828204b` | 8.6 | **21.4** | **49.4** | 63 | 28.5 | 230 | 4,364 | 2.35 | 60 |
| `d242304d` | 8.6 | 12.3 | 16.1 | 25 | 6.1 | 236 | 4,395 | 2.35 | 62 |
| `b828204b` | 9.2 | **74.7** | **255.9** | 276 | 201.2 | 228 | 4,264 | 2.36 | 62 |
| `d242304d` | 8.6 | 12.2 | 15.8 | 26 | 6.1 | 235 | 4,404 | 2.35 | 62 |
| `b828204b` | 8.5 | 12.4 | 15.6 | 22 | 6.4 | 236 | 4,420 | 2.35 | 65 |

The median, the CPU time, the bytes written and the memory have not grown. In both slow runs a bare round trip and fsync was slow too, which points to the disk.
But both fell on the new commit, and three runs cannot show whether that is chance. We did not repeat them. Every run, on either commit, had at least one transfer that took over 20 ms.

## What was not measured

We have no full-size figures since the fixes for the loss of site A, for a frozen leader or site, or for any drill other than these three and `power-loss`.
