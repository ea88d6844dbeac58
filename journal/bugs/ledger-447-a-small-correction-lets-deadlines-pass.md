# ledger-447: After a correction of under a second, late payments settled

**Status:** Fixed, before any release had it. The fix of ledger-442 caused it.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** The nodes started 0.9 s behind, and were set right. Times stayed 0.7 s early, and a payment settled 0.5 s after its deadline.

**Cause.** The time follows a small step only slowly, and doubt began only at a second.

**Fix.** Deadlines and expiries between the ledger's time and the one that most clocks show get `clocks_in_doubt`. Holds do not wait.

**Test.** `a_small_step_of_every_clock_leaves_the_time_that_it_has_skipped_in_doubt`.

**Cost.** Such a step is decided up to 0.8 s later.
