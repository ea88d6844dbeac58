# ledger-2461: After a full restart, a slow clock at the witness stops the settlement time

**Status:** Open. [Decision 2420](../decisions/2420-the-witness-checks-the-time-of-a-full-start.md) brought it in. Release 9 does not have it.

**Found by:** A model acting as a tester.

**What happens.** Every process restarts. Six clocks are right, and the witness's is synchronized but an hour slow. Plain transfers settle with the time of the last entry before the stop, until that clock is corrected.
Switching the witness off does not end it, and the status speaks only of holds and deadlines.

**Cause.** The witness's objection widens the estimate down to its own clock. An entry takes the estimate's earliest time, and the ledger's time never goes back, so it stands still.

**Test.** [`a_slow_witness_stops_the_settlement_time.py`](../../testing/known_issues/a_slow_witness_stops_the_settlement_time.py) is expected to fail.

**To try.** Neither of these has been built.
- A witness whose clock is behind an entry from *before the stop* cannot be right, and should not object. Comparing it with the newest entry is not enough: if the sites are wrong and the witness answered late, that entry has their time.
- A witness that is slow by less than the stop lasted can still not be told from two fast sites. The status should then say that settlement times are early.

**Also.** The simulator's operator corrects a wrong witness once every data node has started twice (`may_doubt_the_start`). That is also true after a rolling restart, which must delay nothing, so the simulator would miss such a delay.
