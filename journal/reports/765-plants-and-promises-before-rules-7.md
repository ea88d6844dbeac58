# 765 The plants, and a check of the promises, before rules 7

## The plants
At `8cf96e49`, each plant was tried against the script or the test that it names. The eight that name none got 12 random runs, and each failed at least seven. The share that chance catches, and the list of branches, were not measured.

| Plants | What went wrong | What came of it |
|---|---|---|
| One | It no longer compiled, so none could run | Mended |
| Ten | A wide quorum made up for them in their scripts | Those now run with bare majorities, and catch them |
| One | A later check value stopped it in its test | A new test needs its own check |
| Two | Their scripts miss their setup at one seed of 20, without any plant | One did not wait for a slow lookup, and now does. The other's miss did not recur in 40 runs |

## The promises
A model that wrote none of the code recorded 132,727 requests to `c7655730` under faults, and 903,500 submissions of 200,000 IDs. No transfer was lost or paid twice.
Of 461 promises, 115 held, 64 held in part, 9 were broken and 273 were not checked. It did not run the known issues' cases, so more are broken than it counted.
The nine come from [ledger-636](../bugs/ledger-636-a-lone-sites-clocks-drift.md), [ledger-703](../bugs/ledger-703-a-slow-report-confirms-wrong-clocks.md) and [replication-660](../bugs/replication-660-a-restarted-witness-waited-for-a-dead-voter.md).

## Costs
`meridian bench --seconds 15` and `meridian drill site-loss --seconds 24` ran in turn at full size, on a 32-core EPYC whose disk stalled now and then. None had a violation.

| | `45a28ac3` | `b85b3ba4` |
|---|---|---|
| p50, ms | 9.9, 5.8, 6.4 | 7.1, 6.1, 6.9 |
| p99, ms | 33, 10, 295 | 22, 8.2, 64 |
| The bare disk's p99.9, ms | 43, 9.1, 352 | 40, 5.1, 111 |
| CPU for a transfer, µs | 175, 168, 153 | 162, 174, 159 |
| `site-loss`: without service, ms | 45, 52, 35 | 44, 54, 66 |
| ... CPU for a transfer, µs | 182, 179, 175 | 195, 190, 185 |
| ... runs that missed a limit on p99 | 2 | 2 |

Three more drills ran once on `b85b3ba4`, with no violation. `link-cut` had 118 ms without service, and missed its return to 20 ms. `retry-storm` had a p99 of 9.7 ms. `recover` had 20 s without service, and 49 elections that were not traced.
Confirmed payments in a lone site, which now wait for the witness's clock, were not measured.
