# 340: After a full stop, wait for whoever may know more

**Status:** Current. It tightens [146](146-silence-is-no-answer.md) and [194](194-a-long-freeze-still-counts-as-a-crash.md). [1060](1060-operators-vouch-for-the-disks.md) has since built the command that it rejected.

## Problem
A quorum that has restarted may be on earlier disks. The ledger resumed although a [stopped learner](../bugs/replication-111-the-ledger-resumed-without-its-learners.md), the
[witness's own disk](../bugs/replication-110-an-empty-witness-ends-a-wait-that-guards-transfers.md), or [most of a silent site](../bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md) could have shown that.
A wait is always allowed, but one dead machine, site or link must need no operator.

## Options
| Question | Option | Result |
|---|---|---|
| When to wait for learners | In every poll | Not built. A witness that restarts during a cut polls too, and would wait for a dead learner although no voter had stopped |
| | While the voters that have not rejoined are a quorum | Not built. A voter may rejoin on a learner's word, and lower its floor again once that learner has died |
| | **While the voters that do not reach their floors are a quorum** | Kept |
| When an empty witness counts | If some node of each site has run throughout | Not built. A learner that was cut off proves nothing |
| | **Unless the restarted replicas of one site could have committed with it** | Kept |
| How an operator ends a wait | A command that confirms that no disk has gone back | Not built. It would keep the ledger's ID, but it is a new way to lose transfers without telling the members |
| | **Start the machine empty, or `meridian recover`** | Kept. Both exist, and a voter's absence was already ended that way |

## A wrong guess
We first let a restarted witness skip the silent site only if no quorum had stopped. `only_site_and_the_witness_wake_one_after_another` then waited for ever: one pause of all the running machines, with a site dead, needed an operator.
So a witness that has only been frozen keeps the earlier rule, that one replica which has lost no time is enough.

We also made the witness wait a second for all six replicas after a recovery. `recovery_passes_the_grant_to_a_site_that_has_only_one_copy_and_is_behind` caught that delay, and it is gone.

## What remains
Each of these leaves the running nodes exactly as a harmless history does.

| The fault | The harmless history |
|---|---|
| Every disk that had the transfer goes back | A power loss at the time of the copies, after which the ledger resumes by itself |
| A lone site goes back, while the witness runs on and has missed all that followed | That site loses power while the other is dead. Waiting there is allowed, but would give up a promise of service that the manual makes |
| A lone site and the witness go back to just after a recovery | The first start after that recovery. Only a word from the running command could tell them apart, which we did not build |

## Cost
Only availability after two or more faults: the bugs' files have it. No format changes, and nothing on the path of a transfer.
