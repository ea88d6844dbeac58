# 1042. The rolling disaster at full size, and what the witness's entries cost a lone site

Unless a section names another commit, these ran at `0bb04c72`, on one 32-core virtual machine with one disk for all seven processes. Its memory was not touched first. The floor was 3.0 to 3.3 ms, so an fsync took about 1 ms.

## `meridian drill rolling-disaster --seconds 10`
The load was 40,000 transfers a second on 30 million accounts. No run reported a wrong answer or a missed target.

| Cut | `outage_ms` | The emptied site was back after | The worst p99 in 10 s, apart from the two faults |
|---|---|---|---|
| 1.5 s | 1,234 | 41 s | 35 ms |
| 0.25 s | 1,270 | 41 s | 29 ms |
| 60 s | 1,255 | 55 s | 22 ms |

During the cut of 60 s, while the other site followed through the witness, the p99 of each 10 s was 18.4 to 20.0 ms.

**Our first try with `--confirmed` gave no result at full size.** We gave each of three runs, with cuts of 0.25, 1.5 and 5 s, only 125 s, and ended all three there. A plain run took about 100 s, and confirmed payments
[fall behind at this rate](../bugs/ledger-73-confirmed-payments-miss-their-aims.md) even without a fault, so that was too little. We kept no output, and cannot say that they would have passed.
One run at 1,000 payments a second on 20,000 accounts passed, with a cut of 1.5 s and an outage of 1,321 ms.

## With `--confirmed`, at `4f63fea4`
A model then ran `meridian drill rolling-disaster --confirmed --seconds 10` six times on 30 million accounts, on a fresh 32-core machine, and gave each run 300 s. The table has every run.
**At 40,000 a second no run passed: two missed the pace, and one did not end.** The five runs that ended had no violation, no failure and no unanswered request.

| Rate | Cut | Seed | Result | Took | `outage_ms` | `final_per_s` | Holds' p50, ms | p99 of holds, posts and the feed, ms | The emptied site was back after |
|---|---|---|---|---|---|---|---|---|---|
| 40,000 | 0.25 s | 185850 | **Missed,** exit 1 | 178 s | 1,282 | **31,823** | 2,304 | **46,660; 28,204; 1,691** | 72 s |
| 40,000 | 1.5 s | 234971 | **Missed,** exit 1 | 146 s | 1,293 | **31,698** | 609 | **53,180; 21,933; 2,826** | 62 s |
| 40,000 | 60 s | 326062 | **Timed out, with no verdict** | Over 300 s | | | | | |
| 10,000 | 0.25 s | 53960 | Passed | 84 s | 1,247 | 9,982 | 28 | 783; 102; 252 | 37 s |
| 10,000 | 1.5 s | 254001 | Passed | 87 s | 1,267 | 10,015 | 28 | 849; 110; 224 | 39 s |
| 10,000 | 60 s | 126542 | Passed | 174 s | 1,281 | 10,004 | 29 | 179; 67; 139 | 59 s |

**The misses.** The surviving site took over in time, but did not keep up. It answered 167,071 payments while 187,281 were due, and in the other run 100,748 while 119,785 were due. The drill asks for 97%.
In both runs the p99 of every 10 s was between 22 and 59 s. Both also showed `degraded` again, 8 and 13 s after the drill had marked normal service, while the backlog drained. We did not keep the reason.

**Where the time went.** In the first two runs, opening the accounts took 30 and 17 s, the load 89 and 79 s, and draining its backlog about 20 s. The checker's last step and the cleanup took 31 and 25 s.

**The run that timed out.** We kept a line of its progress about every 20 s. From second 20 to second 251 of the load, each showed `degraded` and 25,000 to 34,000 answers a second, so the backlog kept growing.
We cannot say which step the drill had reached, and its history was never checked. The lines from second 281 on say `no node answers`. Our SIGTERM, which takes the lab down, came at about second 280 and probably explains them,
but we have no line from the 30 s before. The drill had not exited 15 s later, so we killed it. Its cleanup may have overlapped the last run in the table.

**A pass here does not mean 20 ms.** This drill judges the outage and the pace. At 10,000 a second, holds had a p99 of 32 to 99 ms in each 10 s without both sites, apart from the outage. In the last seconds, with both sites, it was 9, 9 and 23 ms.

## A lone site
`meridian drill site-loss --accounts 3000000 --seconds 30`, three times for each commit, in turn. The figures are for seconds 10 to 20, and 20 to 30, in which site A served alone.

| | `aa855f65` | `0bb04c72` |
|---|---|---|
| p50, ms | 12.4, 12.4; 12.2, 12.2; 12.2, 12.2 | 15.2, 15.0; 14.7, 14.8; 14.7, 14.6 |
| p99, ms | 14.1, 13.8; 13.6, 13.8; 13.5, 13.5 | 19.3, 18.6; 17.2, 17.6; 17.4, 17.0 |
| p99 under 20 ms in every second | Three runs of three | **One of three.** The worst seconds had 23.2 and 20.8 ms |
| p99 while site B returned, ms | 34.5, 16.4, 17.2 | 36.0, 28.5, 27.1 |
| `outage_ms` | 23, 45, 36 | 47, 65, 40 |

The host was busy during the first run of each. The entries cost 2.5 ms at the median and about 4 ms at p99, which leaves [too little slack](../bugs/liveness-1043-a-lone-site-has-little-slack.md).

## The witness's space
A lab on an overloaded machine, with site B down and 100,000 accounts, stored 115 bytes for a plain transfer, and roughly 370 for a confirmed payment. Its files grew by about as much.
The manual's 7 and 18 MB/s add 3 MB/s for the shorter batches of a quiet machine, and are estimates. No run has filled the default.

## Waiting
Of 28 cases of faults in ones and pairs, 22 served again by themselves: the 21 that did before, and a site that loses its link and then its machines, after 1.1 s. That was on a late draft of the handover.
