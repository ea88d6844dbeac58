# 1042. The rolling disaster at full size, and what the witness's entries cost a lone site

These ran at `0bb04c72`, on one 32-core virtual machine with one disk for all seven processes. Its memory was not touched first. The floor was 3.0 to 3.3 ms, so an fsync took about 1 ms.

## `meridian drill rolling-disaster --seconds 10`
The load was 40,000 transfers a second on 30 million accounts. No run reported a wrong answer or a missed target.

| Cut | `outage_ms` | The emptied site was back after | The worst p99 in 10 s, apart from the two faults |
|---|---|---|---|
| 1.5 s | 1,234 | 41 s | 35 ms |
| 0.25 s | 1,270 | 41 s | 29 ms |
| 60 s | 1,255 | 55 s | 22 ms |

During the cut of 60 s, while the other site followed through the witness, the p99 of each 10 s was 18.4 to 20.0 ms.

**With `--confirmed` there is no result at full size.** We gave each of three runs, with cuts of 0.25, 1.5 and 5 s, only 125 s, and ended all three there. A plain run took about 100 s, and confirmed payments
[fall behind at this rate](../bugs/ledger-73-confirmed-payments-miss-their-aims.md) even without a fault, so that was too little. We kept no output, and cannot say that they would have passed.
One run at 1,000 payments a second on 20,000 accounts passed, with a cut of 1.5 s and an outage of 1,321 ms.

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
