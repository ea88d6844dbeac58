# 2450 What each call costs, and whether overloads end

**No call that we measured costs execution more as the ledger grows, beyond the rows that it carries or returns. Two suspected collapses did not show. One on starved cores still does.**

These are single runs of a development build of `230566de`, on three cores of a very busy machine. So only CPU times and orders of size are used.

## Each call, at ten times the usual size

[The script](../experiments/call-costs/README.md) opened 1,400 members. The largest had 500,000 accounts, 250,000 open holds and 10,000 blocks, and there were 50 cut-offs. One client repeated each call at a node that does not lead.
The figures are microseconds of CPU for one call. *Core* is replication and execution together, and includes the 350 to 450 µs of the barrier or commit that a call on an idle ledger has to itself.

| Call | Core | API | The other threads, at most |
|---|---|---|---|
| A transfer | 680 | 350 | 490 |
| A batch of 1,000; ordered, from one account; ordered, from 1,000 | 2,500; 3,000; 4,500 | 3,700; 2,900; 3,300 | 1,800 |
| A batch of 1,000 with three fees each; ordered | 11,600; 6,400 | 7,900; 6,400 | 9,100; 5,900 |
| An ordered batch of 1,000 holds | 6,900 | 4,400 | 3,200 |
| A balance or a statement's page, while those holds expired | 1,100 | 230 to 1,200 | 750 |
| An unknown ID; declines; a position; a block | 350 to 470 | 170 to 400 | 350 |
| 1,000 items of an old feed | 110 | 1,100 | 910 |
| 1,000 holds, on either side; 1,000 accounts | 550 to 650 | 1,100 to 1,800 | 2,100 |
| A member's 50 cut-offs | 300 | 890 | **37,000** |
| The status; the metrics; the console | 90 to 120 | 130 to 610 | 0 |
| All members; a new cut-off | 1,900; 2,400 | 4,800; 3,500 | 920 |
| A page of cut-offs or of the audit log | 670 to 710 | Up to 6,400 | 2,700 |

A member's list of cut-offs reads every member's rows. That happens on a scanning thread, where members take turns. A member's own openings and changes of a limit were refused by the script's own mistakes, and proposals and imports were not measured.

## Overloads

A Go client with 140 banks and the contract's hot accounts checked every answer, and found none wrong.

| Case | What happened |
|---|---|
| All 140 feeds are silent for 30 s at 2,500 payments a second, and then catch up | They were about a second behind after 6 s, and the backlog was gone after 12. New holds fell to two fifths of their rate meanwhile, and no lower |
| Every node freezes for 5 s at 7,000 a second, which was nearly all that the cores carried. Clients resend after 2 s | The backlog fell from 41,000 to 11,000 in 30 s, and no hold expired. No feed was over 1.4 s behind |
| Twelve nodes and the load share two cores, at 60,000 transfers a second | Under 200 were answered in each of four seconds, and 4,000 to 12,000 once the offer had ended. This is [operations-103](../bugs/operations-103-twelve-starved-nodes-collapse.md), and no fix was tried |

In both of the first two runs a few calls got `draining`, so a node was probably sidelined for a moment.
