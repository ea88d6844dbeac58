# 129 What the fixes cost in a restart and in a failover

**Status:** Current. It compares `d242304d` with `eb8aab4`. [Report 130](130-cost-of-the-fixes-in-a-cut-link-and-a-killed-leader.md) measures a later commit, and also `link-cut` and `leader-kill`.

- After all seven processes are killed, service returns in 19 to 21 s. It took 14 to 16 s before the fixes.
- When site B is killed, the pause is 98 to 122 ms in the two runs that show it, against 46 to 60 ms. While site A then serves alone, p99 is about 14 ms, against 6 or 7.
- **One of the three runs of `site-loss` failed.** While site B caught up, service stopped for 301 ms, where the drill allows 200. The run had 84 elections, and a p99 of 8.2 s in its worst 10 s.
  The old commit passed all three. We have not found the cause.

We ran `meridian drill power-loss --seed 11` and then `meridian drill site-loss --seed 11` on an otherwise idle machine with 32 cores and one disk, three times on each commit, alternately.
All other options had their defaults: 30 million accounts, 40,000 transfers a second, and 60 s, with the fault at 10 s. The tables list every run in order. No run had a violation or an unanswered request.
As in [report 128](128-cost-of-all-the-fixes.md), the load does not use the client libraries.

*Calm* is the time from the fault to the first of five seconds in a row with a p99 under 20 ms. The *floor* is one bare round trip and fsync, measured during the run.
The wait for the host covers both drills of a round, so it is listed once.

## Every process is killed

The drill starts the processes again about 2 s after the kill, and the outage includes that time. It has no limit on the outage or on calm, so all six runs passed.

| Commit | Outage, s | Calm after, s | p50, ms | p99, s | Elections | Floor p99.9, ms | Largest node, GB | Opening the accounts, s | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|
| `eb8aab4` | 14.0 | 34 | 11.2 | 15.2 | 22 | 39 | 1.95 | 45 | 8 |
| `d242304d` | 19.2 | 26 | 14.2 | 19.9 | 12 | 135 | 2.57 | 67 | 86 |
| `eb8aab4` | 15.7 | 21 | 8.1 | 16.5 | 18 | 10 | 1.94 | 38 | 25 |
| `d242304d` | 20.8 | **Not in the 55 s left** | 15.7 | 21.5 | 6 | 196 | 2.58 | 64 | 12 |
| `eb8aab4` | 15.8 | 22 | 9.2 | 17.1 | 24 | 20 | 1.95 | 72 | 27 |
| `d242304d` | 19.4 | 27 | 10.8 | 20.1 | 16 | 127 | 2.55 | 64 | 21 |

The median outage grew by 3.7 s, and the two ranges do not overlap. We did not find out which fixes cause that. The old commit was also slower here than the 10.3 s that
[one earlier run](118-drills-and-benchmarks-of-the-epoch-commit.md#full-size-on-a-quiet-host) showed on another machine, so that figure is not the one to compare with.
The old commit's third run took about two minutes longer than its other two outside the load, for a reason that we do not know.

## Site B is killed

Site B is started again at 60 s, when it is about two million transfers behind, and the load continues until service is normal. Each run had one grant.
The outage is the longest in the run. The two columns for p99 give that of each 10 s, from 20 to 60 s and from 60 s on.

| Commit | Verdict | Outage, ms | It began at, s | p50, ms | p99, ms | p99 with one site, ms | p99 from B's return, ms | Normal after B's start, s | Elections | Floor p99.9, ms | Largest node, GB | Opening the accounts, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `eb8aab4` | Passed | 60 | 10.0 | 4.9 | 11.6 | 6 to 7 | 11 to 16 | 37 | 0 | 9 | 2.36 | 37 |
| `d242304d` | Passed | 98 | 10.2 | 12.2 | 29.1 | 14 to 15 | 16 to 62 | 45 | 0 | 36 | 3.09 | 81 |
| `eb8aab4` | Passed | 49 | 10.0 | 4.9 | 11.6 | 7 | 10 to 16 | 36 | 0 | 9 | 2.38 | 39 |
| `d242304d` | **Failed** | **301** | 115.4 | 12.8 | **3,339** | 14 | **45 to 8,206** | 70 | **84** | 52 | 3.13 | 61 |
| `eb8aab4` | Passed | 46 | 10.0 | 4.4 | 13.4 | 6 | 11 to 25 | 34 | 0 | 8 | 2.36 | 35 |
| `d242304d` | Passed | 122 | 10.2 | 12.2 | 33.8 | 14 to 15 | 25 to 83 | 45 | 0 | 52 | 3.11 | 77 |

Every run was calm 1 s after the kill. The p99 of the 10 s that began with the kill was 34 to 98 ms, against 12 to 21.
On the new commit the longest pause began 0.2 s after the kill, so it may be a second pause, after a shorter one at the kill itself. The drill reports only the longest.

The slower answers of a site that serves alone are expected, because [each now waits for a round trip to the witness](../bugs/replication-6-the-side-without-the-witness-settled.md#cost), which takes 10 ms here.
We have no such explanation for the longer pause, or for the slower and rougher return of site B.

In the failed run, the p99 of each 10 s from B's return was 771, 45, 66, 66, 163, 4,562, 8,206 and 987 ms. The failover itself looks unharmed, since the 10 s after the kill had a p99 of 34 ms.
The host does not explain the failure, for that round had one of the shortest waits for it. The floor's p99.9 was higher on the new commit in all six pairs, which suggests that its own
work slows the shared disk or takes more of the CPU. That is a guess: we did not keep the nodes' logs, and did not repeat the run.

## What was not measured

`link-cut` and `leader-kill` were to follow in each round, but did not fit in the time that we had the machine. We have no full-size figures since the fixes for them, for the loss of site A, or for any other drill.
`link-cut` had only 11 to 32 ms to spare under its limit of 200 ms before the fixes, so it is the first one to measure.
