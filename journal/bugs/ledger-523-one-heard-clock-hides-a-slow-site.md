# ledger-523: A gateway that hears one clock of a slow site lets late payments settle

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** a3 was cut off from b2 and b3, and site B restarted 8 s behind. a1 and a2 answered `clocks_in_doubt`. At a3, a payment settled 3 s after its deadline.

**Cause.** a3 outvotes b1's clock with the witness's, and has no doubt. The leader hears three slow clocks, and takes their time.

**Fix.** The leader drops such a step as it makes the entry ([550](../decisions/550-the-leader-judges-the-doubt.md)).

**Test.** `gateway_that_hears_one_of_the_slow_clocks_lets_no_deadline_pass`.

**Cost.** Such a gateway answers `outcome_unknown` after 1.5 s, and not `clocks_in_doubt` at once.
