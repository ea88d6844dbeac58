# 324 All plants, new seeds, and the packets of a light load

**Status:** Current. Other work kept the 32-core machine busy throughout.

## The plants

At `229cab29`, each of the 169 plants was tried against the script or the test that it names. The eight that name none got 60 random runs, and each failed at least 26.
**The random runs of the others, and the list of branches, were not run,** so the share that chance catches is not known for this design.

| Plants | What went wrong | What came of it |
|---|---|---|
| `read_runs_one_epoch_early` | **It escaped.** Its script paid as an operator, and the audit log's entry now follows that in the next epoch, which hid the error | The script also pays as the account's owner, and catches it in 20 of 20 runs |
| The store's ten | One of them did not compile, so none had ever run | Mended. All are caught |
| Two of the fallbacks | Their script catches both in 20 of 20 runs, but fails without any plant at seed 17 | Open: [liveness-82](../bugs/liveness-82-a-site-keeps-one-fallback-too-many.md) |

Most scripts still pay as an operator. No other plant was hidden by that, but a script that no plant or removed rule checks could be.

## Random runs

A run took 0.6 to 1.2 s of a core, and several times that with six machines. **The aim of 100,000 for each size was not reached.**

| Commit | Options; first seed | Runs | Failures |
|---|---|---|---|
| `229cab29` | `--payments`; 1000000 | 16,409 | 1002080: [liveness-81](../bugs/liveness-81-rare-heartbeats-passed-for-a-slow-link.md). 1012079, 1014109 and 1015384: the check owed a member the declines of an account that a recovery had lost |
| `0af96c8e` | `--payments`; 2000000 | 3,546 | None |
| `9e6ae786` | CI's; 0 | 6,400 | **Two wrong answers,** both older than that commit, and fixed: [ledger-90](../bugs/ledger-90-a-funding-was-a-conflict-and-took-effect.md) at 3300 and 4609, and [ledger-91](../bugs/ledger-91-a-block-was-confirmed-before-it-was-made.md) at 3852 |
| `62c77cfb` | CI's; 0 | 6,400 | None |
| `1b93ef2e` | `--machines 3 --payments`; 3000000 | 12,027 | [Three, which are open](../bugs/liveness-85-three-random-runs-fail.md) |
| `1b93ef2e` | `--machines 6`; 4000000 | 2,391 | None |

## What a light load sends

The writes to peers' sockets in one second, over all seven nodes, from one run each. The machine was starved, so epochs were longer and fewer than on a quiet one.

| Rate | All | Heartbeats | Acknowledgements | Commands | Appends | Progress alone |
|---|---|---|---|---|---|---|
| 2,000/s | 12,000 | 3,900 | 3,900 | 1,700 | 1,400 | 950 |
| 40,000/s | 13,200 | 3,100 | 2,400 | 6,000 | 900 | 500 |

To get from 2.8 cores to 2 at 2,000/s, nearly a third of these must go. We built none of the three ways that we saw:

| Lever | Saves | Costs |
|---|---|---|
| Progress waits for the next heartbeat | 8% | Epochs become stable later, and live feeds wait for that |
| Heartbeats wait to share a write | Up to a third | Their round trips judge the link and pace catching up |
| Fewer epochs | Up to a fifth, if halved | The median, which must stay what it is at 40,000/s |

One quiet run of `229cab29` on a Xeon, at 250,000/s for 30 s with 30 million accounts, answered all of it with no violation or election. It had a p50 of 22 ms, a p99 of **867 ms** and a floor of 4.4 ms.
A transfer took 35 µs of CPU, and the link carried 349 Mbit/s one way and 89 the other.
