# 158 One Go checker

**Status:** Current.

Three programs tested a lab from outside: `testing/blackbox` and `testing/promise-check` in Go, and `testing/random-faults` in Python. Each had its own client,
lab driver and judge, so a new kind of payment, or a changed command, had to be taught to each.

| Option | Verdict |
|---|---|
| Put the three in one folder, with two records and two judges | Not built. Holds and returns would still be taught twice |
| Run every scenario under the audit's traffic | Not built. It changes the workloads, and loses the hot account, the large openings and the calls that wait in a frozen node's sockets |
| **Keep each traffic, and give them one `Client`, `Lab`, `Call` and `judge`** | Chosen. The audit already had most of the 25 rules, and the scenarios gain its rules on cut-offs, statements and ledger IDs |

The judge still tells a scenario's record from a part's (`isScenario`). A part's accounts are linearized by a search. A scenario has hundreds of overlapping calls,
so its reads are placed in the order that the feeds claim. We did not try that second rule on records with recoveries.

The cost is the record's size: each transfer of a batch is a call of its own, where a batch was one line. So the record is compressed, and its reader keeps one copy of
each repeated text. In 120 s, `leader-change` made 3.2 million calls, which took 78 MB on disk and 5 GB of memory to judge. The counts of calls are not comparable with earlier reports'.

## Runs

The six parts of `blackbox`, their rules and their planted errors (`plant_errors.go`, `plant_recovery.go`) stayed where they were. Every run keeps its name, and its place in the order of seeds.

| Before | In `testing/blackbox` |
|---|---|
| `frozen-leader`, `partial-cuts`, `overlap`, `overlap-disk`, `long-pause`, `leader-change`, `storm` | `scenario_faults.go`. Only names in the code changed |
| `last-writes`, `last-writes-one`, `last-writes-blind`, `empty-volumes`, `bad-checkpoint`, `old-site` | `scenario_disks.go` and `lab_volumes.go`, likewise |
| `table` (20 rows), `short` | `scenario_table.go`, likewise |
| `promise-check/traffic.go` | `drive_dense.go`, `drive_retries.go`, and `conclude`, `awaitService` and `awaitRefusal` in `scenario.go` |
| `random_changes.py` | `scenario_changes.go`, with its traffic in `drive_steady.go` |
| `random_faults.py` | `scenario_random.go` |
| `blackbox run`, `promise-check all` | Removed. `testing/check_promises.py` makes all their runs |

## Rules

| Rule of `promise-check`, with the IDs of its promises | Rules of the one judge |
|---|---|
| A1 A2: every answer is one that the request may get | "API: an answer has its status and its fields"; "access: an owner is served"; "P2: a conflict is reported only for different content"; "ledger: a request gets 412 if and only if it names another ledger". A batch that is refused as a whole is recorded as a call of its own |
| B8 C2 T1: an ID has one outcome and one time, in every answer and lookup | "P2: a retry gets the first outcome"; "time: every stored outcome and posting has one"; "time: an answer, a replay, a lookup and both legs show the same"; "lookup: it returns the real transfer and outcome" |
| B7 C2: a transfer that was acknowledged is never decided again | "P1: an acknowledged request is never executed again" |
| B5 C1 Q4: the feeds have both postings of each settled transfer, once | "feed: no gap"; "feed: no duplicate" |
| B9 Q4: the feeds have nothing but settled transfers | "feed: a posting matches its transfer" |
| B9 C3: balances follow from the postings, and stay within their limits | "feed: the running balances are right"; "P3: no account exceeds its overdraft limit" |
| A6: a transfer is posted after those that were acknowledged before it was sent | "P4: a transfer is posted after those that were acknowledged before it was sent". Moved |
| B10 B13 C4 A6 Q7: a read or a statement shows a balance that the account had meanwhile | "P4: a read or a statement shows a balance that the account had meanwhile". Moved |
| Q1: a lookup finds every transfer that was acknowledged before it | "lookup: it finds all that was acknowledged" |
| C6: no false decline | "P6: no false decline"; "API: a decline's reason is justified" |
| B11 C5 F16: only one site answers new transfers and reads during a cut | "P5: one site serves during a cut". It counts statements too, and in a scenario exactly one site must serve |
| A8: ordered transfers take effect one after another | "batch: ordered transfers have the outcomes of being sent one after another"; "batch: ordered transfers of one account are posted in order" |
| A8 T2: the times of ordered transfers never go back | "batch: the times of ordered transfers never go back". Moved |
| T2 T3: a time is not before that of a transfer acknowledged earlier, or of an earlier posting | "time: it is not before that of a transfer acknowledged earlier"; "time: an account's postings never go back" |
| T5: a time is not more than 200 ms before its transfer was first sent | "time: it is close to the true time, unless several clocks are wrong". 200 ms in a scenario, and 300 in a part |
| T4: a time is not more than 200 ms after its transfer was answered | "time: it is close to the true time, unless several clocks are wrong". The same |
| A10: an account is opened once, on one set of terms, and then exists | "opening: an account is opened once, on one set of terms, and then exists". Moved |
| B9 Q10 M6: the last cut-off adds up to zero, and it and the audit log count every opening once | "P3: a cut-off adds up to zero"; "cut-off: it holds the right openings"; "audit log: it counts every opening once" |
| C10 F2-F15: service goes on where docs/failures.md promises it | "P7: service resumes although a machine or the link stays down" |
| B5 B15 F11 F12: nothing is answered while the only copy of a transfer may be on an absent disk | "P1: after a power loss, nothing is answered until every voter is back". It covers statements too, and in a scenario a new transfer must have reached a node |
| B11 C5 F14: a site that reaches neither the witness nor the other site answers no transfer and no read | "P5: a site that reaches neither the witness nor the other site answers no transfer and no read". Moved |
| F17: while the cluster waits, `meridian status` says so, and names an absent node | "status: while the cluster waits, it says so, and names an absent node". Moved |
| C7 F17 F18: once the faults end, the cluster is normal within 90 s, and every ID gets an answer | "P7: service resumes without an operator"; "P7: every ID gets a final answer"; "P7: every node serves at the end"; "P7: the last transfers and the final reads are answered in time" |
| C7 S8: no node ends by itself | "P7: no node ends by itself" |
| O9: `meridian verify` says sound at the end | "verify: it says sound once the faults have ended" |

| Check of `random-faults` | Now |
|---|---|
| Every transfer settles, and a retry has the same time | "P6: no false decline", the rule on a decline's reason, and those on retries and times above |
| A read of account 2 is exact | "P4: a read reflects all that was acknowledged" |
| The 200 final balances are exact | "P1, P3: every node ends with the exact balances" |
| Every transfer is answered; `verify` passes; no process ends by itself | As above |
| Service and `normal` return | "P7: service resumes without an operator" |
| No log has a panic, an error or "is damaged" | "P7: no node panics"; "P7: no node reports an error or damage" |
| The bench gives a verdict, with no violation and no failure | "the background load passes its own check" |

## Limits

| Limit | Place |
|---|---|
| Service within 10 s of a failover and 60 s of a restart; `normal` within 90 s | `failoverWithin`, `replayWithin`, `recoveryMax` |
| Clients give up after 2 s, and the patient one after 80 s; 32 connections to a node; 10 s for `status` | `newScene` |
| A refusal lasts 3 s, and `status` has 60 s to explain it | `awaitRefusal` |
| 3 minutes for the last answers and reads, and 20 s for each node's balances | `conclude`, `grace` |
| 2 minutes for a command, and 5 for `verify` | `denseWith` |
| The random runs: 200 s for a command, and 20 s for the last transfers | `steadyTraffic` |
| `random_changes`: `normal` within 75 s; 20 s for a change, and 100 s for a removal | `Round.run`, `Round.change` |
| `random_faults`: service within 40 s, and `normal` within 150 s; the bench starts within 90 s, and ends within 400 s | `injectRandomRounds`, `randomFaults` |

## Planted errors

These are in `plant_scenarios.go`, in this order.

| | Error of `promise-check` | Rule that must catch it |
|---|---|---|
| 1 | a read gets 500 | "access: an owner is served" |
| 2 | a retry gets another outcome | "P2: a retry gets the first outcome" |
| 3 | a retry gets another time | "time: an answer, a replay, a lookup and both legs show the same" |
| 4 | a late retry is executed | "P1: an acknowledged request is never executed again" |
| 5 | a posting is lost | "feed: no gap" |
| 6 | a posting is made twice | "feed: no duplicate" |
| 7 | a posting has another amount | "feed: a posting matches its transfer" |
| 8 | a running balance is out by one | "feed: the running balances are right" |
| 9 | a page of postings is reversed | "P4: a transfer is posted after those that were acknowledged before it was sent" |
| 10 | a read misses one transfer | "P4: a read or a statement shows a balance that the account had meanwhile" |
| 11 | a statement shows a later balance | "P4: a read or a statement shows a balance that the account had meanwhile" |
| 12 | a lookup misses a transfer | "lookup: it finds all that was acknowledged" |
| 13 | a funded transfer is declined | "P6: no false decline" |
| 14 | an ordered transfer overtakes | "batch: ordered transfers have the outcomes of being sent one after another" |
| 15 | an ordered transfer has an early time | "batch: the times of ordered transfers never go back" |
| 16 | a time goes back by 5 s | "time: it is not before that of a transfer acknowledged earlier" |
| 17 | a time is 100 s early | "time: it is close to the true time, unless several clocks are wrong" |
| 18 | a time is 100 s late | "time: it is close to the true time, unless several clocks are wrong" |
| 19 | both sites serve during a cut | "P5: one site serves during a cut" |
| 20 | neither site serves during a cut | "P5: one site serves during a cut" |
| 21 | service does not resume | "P7: service resumes although a machine or the link stays down" |
| 22 | a transfer settles without a voter | "P1: after a power loss, nothing is answered until every voter is back" |
| 23 | a balance is read without a voter | "P1: after a power loss, nothing is answered until every voter is back" |
| 24 | a site settles without the witness | "P5: a site that reaches neither the witness nor the other site answers no transfer and no read" |
| 25 | a balance is read without the witness | "P5: a site that reaches neither the witness nor the other site answers no transfer and no read" |
| 26 | nothing is sent while a site waits | "P5: a site that reaches neither the witness nor the other site answers no transfer and no read" |
| 27 | a cluster that waits says normal | "status: while the cluster waits, it says so, and names an absent node" |
| 28 | the status names another node | "status: while the cluster waits, it says so, and names an absent node" |
| 29 | an ID is never answered | "P7: every ID gets a final answer" |
| 30 | a node halts | "P7: no node ends by itself" |
| 31 | a verification fails | "verify: it says sound once the faults have ended" |
| 32 | an opened account is unknown | "opening: an account is opened once, on one set of terms, and then exists" |
| 33 | the audit log misses an opening | "audit log: it counts every opening once" |
| 34 | (new) a whole batch gets 500 | "access: an owner is served" |

## What differs

- The two random runs draw from Go's generator, with the same weights. An old seed gives other faults. They end with the scenarios' repair, and their `status` has 10 s, not 200.
- The steady traffic goes over HTTP/2, and not HTTP/1.1. It ends like any scenario's, with a resend of every ID and the feeds.
- The dense traffic's ordered transfers have their order in their IDs, which were random. Their amounts, balances and limits are 100,000 times as large. The audit's rules on ordered batches expect both.
- The final cut-off, feeds and audit log are read as the audit reads them, with pages of several sizes. The final `verify` is held to 200 MB a second.
- "batch: a full payroll is decided in a few rounds" applies to a batch with one debit account, as all the audit's payrolls have. One stream of the dense traffic takes many rounds on purpose.
- A scenario that is run by hand lasts 180 s unless it is told otherwise, not 90, and keeps its lab's disks.
- An error that has no place in a record was a panic. `plant` names the rule, tries the other errors, and exits with 2.
