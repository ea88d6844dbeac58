# ledger-440: Clocks that were set right just after the start were not believed

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** All nodes started 4 or 8 s ahead, and were then set right. Twelve seconds later, times were still 4 s ahead, and a true deadline was declined. After a start behind, a payment settled late.

**Cause.** The fix of ledger-192 took each correction for a jump. While the steady clocks disagreed, the span of doubt left out the time that the wall clocks showed.

**Fix.** The span always reaches to wall clocks that agree, and the status then names the way out. A clock that was never confirmed also takes the witness's word that its jump was a correction.

**Test.** `clocks_that_all_start_wrong_and_are_then_set_right_give_the_right_time_or_leave_it_in_doubt`.

**Cost.** None. If both sites started with the same wrong time, or the witness was stepped too, holds still wait until two nodes are restarted.
