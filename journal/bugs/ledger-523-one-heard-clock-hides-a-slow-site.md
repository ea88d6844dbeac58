# ledger-523: A gateway that hears one clock of a slow site lets late payments settle

**Status:** Open. No fix was tried.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** a3 was cut off from b2 and b3, and site B restarted 8 s behind. a1 and a2 answered `clocks_in_doubt`. At a3, a payment settled 3 s after its deadline.

**Cause.** By reading: a3 outvotes b1's clock with the witness's, and has no doubt. The leader hears three slow clocks, and takes their time.

**What to try.** Log the leader's doubt in the entry, so that no gateway decides it.

**Test.** None yet.
