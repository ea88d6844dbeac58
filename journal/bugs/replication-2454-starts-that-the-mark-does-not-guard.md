# replication-2454: Three starts that the mark does not guard

**Status:** Open.

**Found by:** A model acting as a tester, on real processes.

**How it shows.** In each case every disk goes back, the mark is ahead, and the same money is paid twice before the mark stops the ledger.

| Case | Cause | What stands in the way |
|---|---|---|
| The copies were taken during a recovery, between its conversion and the first start, and the mark's store is down | That start needs no word | A disaster may well have taken the store too, so the wait would follow most recoveries. `recover` could give its own word to the processes that it starts. That has not been tried |
| The witness is cut off just after the copies are taken, and runs on. The mark's store is down at the start | The nodes take the witness's word. They see what a power failure of both sites would show them, which must need nobody | Waiting for the store whenever both sites have restarted would close it. One dead store and a power failure would then need two operators |
| A site and the witness still run release 9 | They are a quorum, and release 9 reads no mark | Release 9 cannot be changed. It is no worse than before the upgrade |

**Test.** [`copies_from_within_a_recovery_need_no_word.py`](../../testing/known_issues/copies_from_within_a_recovery_need_no_word.py) is expected to fail. The other cases have no test.
