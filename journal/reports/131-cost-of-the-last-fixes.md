# 131 What the last fixes cost, without a fault and in a cut link

**Status:** Current. It compares `6a87ae98`, which has the fixes that came after [report 130](130-cost-of-the-fixes-in-a-cut-link-and-a-killed-leader.md), with `eb8aab4`, which is from before all the fixes.

- **Two of the three runs of `link-cut` failed.** They were calm 6 and 9 s after the cut, where the drill allows 3 s. The old commit passed all three.
- A cut link stops service for 174 to 183 ms on either commit, within the limit of 200 ms.
- **All three runs without a fault missed the 20 ms,** with a p99.9 of 22 ms. The old commit had 19.9 to 28.5 ms on this machine, and missed in two.
- The median latency is 8.7 to 9.3 ms, against 7.0 to 7.7 before the fixes.

We ran `meridian bench --seconds 30 --seed 11` and then `meridian drill link-cut --seed 11` on an otherwise idle machine with 32 cores and one disk, three times on each commit, alternately.
The load, the terms and the method are those of reports [129](129-cost-of-the-fixes-in-a-restart-and-a-failover.md) and 130, but we did not keep the nodes' logs. The tables list every run in order, and we repeated none.
No run had a violation, an unanswered request or an election. The wait for the host covers both commands of a round, so it is listed once.

## No fault

No run had a `retry` or a grant. The command does not judge latency here, so all six runs passed.

| Commit | p50, ms | p99, ms | p99.9, ms | Slowest, ms | Floor p99.9, ms | CPU for a transfer, µs | Bytes written for a transfer | Largest node, GB | Opening the accounts, s | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `eb8aab4` | 7.7 | 16.9 | **28.5** | 44 | 10.3 | 244 | 4,059 | 1.79 | 45 | 7 |
| `6a87ae98` | 8.7 | 16.4 | **22.1** | 32 | 8.9 | 239 | 4,398 | 2.35 | 65 | 3 |
| `eb8aab4` | 7.0 | 14.1 | **20.7** | 29 | 8.8 | 230 | 4,157 | 1.80 | 35 | 14 |
| `6a87ae98` | 9.0 | 16.9 | **22.3** | 41 | 8.8 | 239 | 4,364 | 2.35 | 68 | 3 |
| `eb8aab4` | 7.2 | 14.6 | 19.9 | 30 | 10.1 | 231 | 4,132 | 1.79 | 33 | 6 |
| `6a87ae98` | 9.3 | 17.0 | **22.1** | 30 | 9.5 | 241 | 4,322 | 2.34 | 64 | 7 |

The median, the CPU time, the bytes written and the memory are about those of report 130. The tail is longer than in that report's calm runs, which had a p99.9 of 16 ms and a floor of 6 to 7 ms.
Here the floor was 9 to 10 ms and the old commit was slow too, which points to this machine's disk. The p99.9 of reads was within 0.4 ms of that of transfers, and over 20 ms in all six runs.

## The link is cut

The link is cut at 10 s and repaired at 60 s. Each run had one grant, and its longest outage began with the cut.
*Calm* is the time from the cut to the first of five seconds in a row with a p99 under 20 ms.

| Commit | Verdict | Outage, ms | Calm after, s | p50, ms | p99, ms | p99 with one site, ms | p99 from the repair, ms | Normal after the repair, s | Floor p99.9, ms | Largest node, GB | Opening the accounts, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `eb8aab4` | Passed | 183 | 1 | 4.9 | 17.2 | 9 to 12 | 10 to 24 | 20 | 11 | 2.10 | 34 |
| `6a87ae98` | Passed | 182 | 1 | 12.1 | 24.5 | 16 to 17 | 22 to 37 | 20 | 20 | 2.79 | 61 |
| `eb8aab4` | Passed | 180 | 2 | 5.2 | 19.1 | 11 to 13 | 15 to 23 | 20 | 27 | 2.08 | 37 |
| `6a87ae98` | **Failed** | 183 | **6** | 12.1 | 36.0 | 16 to 17 | 15 to 57 | 19 | 32 | 2.78 | 67 |
| `eb8aab4` | Passed | 174 | 1 | 4.5 | 14.5 | 8 to 11 | 12 to 18 | 19 | 10 | 2.09 | 35 |
| `6a87ae98` | **Failed** | 174 | **9** | 12.1 | 33.2 | 17 | 13 to 49 | 20 | 30 | 2.76 | 70 |

Both failed runs said `p99 was not back under 20 ms within 3000 ms`, and missed nothing else. In report 130 all three runs with the fixes were calm after 1 s.

A site that serves alone [waits for a round trip to the witness](../bugs/replication-6-the-side-without-the-witness-settled.md#cost), so on this machine its p99 is only 3 or 4 ms under the limit, and one slow second starts the count of five again.
That may be the whole cause, but it is a guess. We did not record the p99 of each second, and did not run report 130's commit on this machine, so these runs cannot say whether the last fixes or the machine made the difference.

We therefore ran the drill alone on another such machine, on report 130's `80f43bbf` and on `4b64177e`, which has the same product code as `6a87ae98`. **Each failed one run of three,** so the miss is older than the last fixes.

| Commit | Verdict | Outage, ms | Calm after, s | p99, ms | Floor p99.9, ms | Wait for the host, s |
|---|---|---|---|---|---|---|
| `80f43bbf` | **Failed** | 187 | **9** | 31.0 | 19 | 10 |
| `4b64177e` | Passed | 182 | 1 | 24.2 | 21 | 1 |
| `80f43bbf` | Passed | 175 | 3 | 48.6 | 58 | 117 |
| `4b64177e` | **Failed** | 183 | **Never** | 186.6 | 38 | 446 |
| `80f43bbf` | Passed | 191 | 3 | 26.3 | 22 | 24 |
| `4b64177e` | Passed | 172 | 1 | 27.8 | 31 | 1 |

The run that never became calm had by far the longest wait for the host. None had a violation or an election.

## What was not measured

No other drill was repeated on this commit. The figures for `leader-kill`, `site-loss` and `power-loss` in reports 129 and 130 are from before the last fixes, some of which change how heartbeats are judged and how a site returns.
