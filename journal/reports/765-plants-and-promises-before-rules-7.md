# 765 The plants, and a check of the promises, before rules 7

## The plants
At `8cf96e49`, each plant was tried against the script or the test that it names. The eight that name none got 12 random runs, and each failed at least seven. The share that chance catches, and the list of branches, were not measured.

| Plants | What went wrong | What came of it |
|---|---|---|
| One | It no longer compiled, so none could run | Mended |
| Ten | A wide quorum made up for them in their scripts | Those now run with bare majorities, and catch them |
| One | A later check value stopped it in its test | A new test needs its own check |
| Two | Their scripts miss their setup at one seed of 20, without any plant | Left as it is. So the suite still ends with a failure |

## The promises
A model that wrote none of the code recorded 132,727 requests to `c7655730` under faults, and 903,500 submissions of 200,000 IDs. No transfer was lost or paid twice.
Of 461 promises, 115 held, 64 held in part, 9 were broken and 273 were not checked. It did not run the known issues' cases, so more are broken than it counted.
The nine come from [ledger-636](../bugs/ledger-636-a-lone-sites-clocks-drift.md), [ledger-703](../bugs/ledger-703-a-slow-report-confirms-wrong-clocks.md) and [replication-660](../bugs/replication-660-a-restarted-witness-waited-for-a-dead-voter.md).
