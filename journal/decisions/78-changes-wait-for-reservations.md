# 78 Account changes wait for reservations, and the leader judges an unknown feed cursor

**Status:** Superseded by [113](113-deterministic-commit-in-epochs.md), which has no reservations. It superseded the refusal `debits_in_flight` of [52](52-idempotent-admin-operations.md).

- Closing an account or lowering its limit could be refused because of debits that had already been acknowledged. The change now waits for them.
- A replica could call a feed complete for a cursor from a history that had been given up. It now passes such a cursor to the leader.
- A third review of early acknowledgement found no new hole, and added a simulator script with lagging channels and deposed leaders.

## A change that would not wait
A closing or a lower limit was refused as `debits_in_flight` when only reserved debits stood against it ([52](52-idempotent-admin-operations.md)).
But a debit is answered while it is still only reserved, and a late repeat or a conflicting ID reserves funds that no client knows of.
So the audit saw that refusal with every debit answered ([60](../reports/60-second-audit.md)). We had first mended the promise, not the system.

| Option | For | Against |
|---|---|---|
| Never join a fence that is open | Small | Cures one cause of three: a repeat still holds funds |
| Wait for the reservations found, then decide or refuse | Delays no debit | A repeat that comes meanwhile brings the refusal back |
| Wait until the account has no reservation | Always right | May last for ever on a hot account |
| **Halt the account's line, and wait for the reservations found** | Always right, and ends | That account's new debits wait too |

Only the last was built. A change waits only if its outcome hangs on how the reservations end, so an ordinary change to a hot account
halts nothing. Reservations wait for no change and no channel is held, so there is no cycle. Once they have ended, the change goes
through a second fence, since a credit may have been answered meanwhile. The refusal is gone from the API, and both checkers lose an excuse.
A funding that fits only once a debit is posted waits in the same way.

The script `account_is_emptied_and_closed_while_a_barrier_is_open` failed 10 seeds of 10 before.

**What it costs:** if a partition fails just after the first fence, the halted account's debits wait until that partition serves again.
**What remains:** a *transfer* can be declined for `overflow` though a debit that would make room was just answered. To wait there would
make a credit wait for another transfer, which is how cycles form. It takes a balance near 2^63.

## A cursor ahead of the truth
After an override, a cursor may have passed more postings than the new history has. A replica could not tell that from being behind, so
it gave an empty page, with `complete_through`. We had thought that harmless, since the refusal came once the feed had grown past the
cursor, and the simulator excused it in so many words. It is a wrong answer: the new history's postings up to that count are missing
from a feed that is called complete, and a quiet member might never be told. `cursor_from_a_history_that_was_given_up_is_refused` failed 10 of 10.

| Option | Against |
|---|---|
| Say `complete_through: 0` when ahead | True, but the member waits and is not told why |
| End every cursor with its era, as a statement's does | After any override all members read from the beginning, though most lose nothing |
| **A replica that has not been at the place passes the question to the leader** | One confirmed read, when a reader comes to a replica that is behind |

A confirmed leader has all that any replica has applied, so its "no" is `cursor_lost`. That is the rule that lookups already had.
The simulator's excuse is gone.

## Reading the one round again
A third reader went through [35](35-acknowledge-after-one-raft-round.md) against P1 to P7, and found no new hole. These were tried, on paper:
- a deposed leader that foresees a decline behind an echo (each channel is read without gaps, and an ID is granted once);
- a fence that a new leader inherits half echoed, or that a change joins late;
- two ageings of the expected list around one change of leaders (only one can be in flight, and none before the fence closes);
- a hand-over that is abandoned, leaving messages in hand that never reach the log (proposals wait, and are never dropped within a term);
- a huge credit that overtakes a foreseen one at a new leader, and a second reservation of a debit whose ending is in hand.

Reading is not proof: the first fix there had also looked whole. So we asked why no seed had found its three bugs. Random faults strike
machines and links, and those bugs need one *channel* that lags, or a leader that is deposed and not told. The script
`channels_lag_while_leaders_are_deposed_without_knowing` draws only such moves, 60 a run, under load. We removed each rule in turn:

| Removed | Random seeds, of 1,600 ([35](35-acknowledge-after-one-raft-round.md)) | This script, of 200 |
|---|---|---|
| A new leader holds reads back | 14 | 31 |
| A new leader holds debits back | 1 | 2 |
| Only listed accounts are foreseen | 1 | 2 |
| The list does not age before the fence closes | 0 | 3 |
| No credit is foreseen beyond an echo | 0 | 29 |
| The first debit vote is the one foreseen | 0 | 12 |
| A deposed leader drops a delivery that is ahead of it (the third bug) | found by reading | 10 |
| No ending is foreseen beyond an echo (the first two) | found by reading | **0** |

The last row still rests on its own scripts. With every rule in place, at `8297919`, 5,000 further seeds broke nothing. They held
59,311 elections and 1,546,795 answers after one round, and in 861 of them a change waited for debits.
