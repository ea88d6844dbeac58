# 632 What the fixes of rules 6 cost, a heap profile, and a check of the promises

**Status:** Current.

## Costs
`meridian bench --seconds 15` and `meridian drill site-loss --seconds 24`, at full size on a 32-core EPYC that ran nothing else. The runs alternated, and none had a violation.
The second column is the first version of [wide quorums](../decisions/530-wide-quorums.md), with most other fixes.

| | `45a28ac3` | With wide quorums |
|---|---|---|
| p50, ms | 6.7, 5.5, 5.8 | 6.0, 6.8, 6.6 |
| p99, ms | 81, 7.0, 24 | 8.0, 26, 15 |
| The bare disk's p99.9, ms | 189, 5.8, 108 | 7.7, 36, 16 |
| CPU for a transfer, µs | 166, 163, 151 | 170, 172, 158 |
| `site-loss`: p50, ms | 11.8, 11.8, 11.7 | 11.8, 11.8, 12.0 |
| ... without service, ms | 53, 45, 46 | 42, 38, 59 |

With a quiet disk, the median rose by 0.5 ms and p99 by 1 ms. One `site-loss` of each commit missed its p99 while the disk stalled.

## Drills
Each ran once on `dc1d872e`, the last three on 300,000 accounts and the others at full size. None had a violation.

| Drill | Result |
|---|---|
| `site-loss`; `link-cut` | 39 and 156 ms without service |
| `retry-storm` | p99 of 8.2 ms |
| `recover` | 20 s without service. It also had 46 elections and 8 removals, which were not traced. The host withheld 119 s of CPU |
| `rejoin` | 53 s to catch up. **Missed:** 65 GB of disk, and a p99 of 109 ms in the worst second |
| `slow-leader`; `stutter`; `mild-loss` | Slow for 400 and 400 ms; no removal |

## Memory
A lab of `195606a9` took 1,500 transfers a second for 121 minutes, with changes and cut-offs, on a very busy machine. It had no violation. The build used jemalloc, for its heap profile.

| a2, MB | Minute 20 | Minute 120 |
|---|---|---|
| Resident | 244 | 255 |
| Live heap | 191 | 216 |
| ... of which the ID index's runs, mostly their filters | 5 | 26 |

The heap grew by 0.25 MB a minute, and the ID index is nine tenths of that. `filter_memory_mib` bounds its filters. So the profile shows no leak.
We infer that the faster growth in [report 425](425-what-the-fixes-of-rules-5-cost.md) was memory that mimalloc keeps, and that load's new accounts. This load had no holds or feeds.

## Promises
A model that wrote none of the product recorded 339,412 HTTP and gRPC requests to `195606a9` under faults, and sent 200,000 IDs 974,000 times. Its checker caught all 18 planted errors.
Of 461 promises, 126 held, 75 held in the part that was checked, 22 were broken and 238 were not checked. Nothing acknowledged was lost, and nothing was paid twice.

| Broken | By |
|---|---|
| BRF-9, IDM-11, BAT-3, BAT-7 | clients-594 |
| DUR-7, DUR-12, PAY-13; TIM-6, TIM-7 | ledger-523; ledger-446 |
| LED-6 | promises-522 |
| IDM-7, IDM-14, ADM-4, ADM-5 | promises-556, and ledger-186's choice |
| DUR-14, FLT-16 | replication-110 |
| FLT-6; FLT-12; FLT-25 | liveness-288; liveness-485; decision 410 |
| TWO-12, OLD-1, OLD-2 | Waits that were added for safety |
