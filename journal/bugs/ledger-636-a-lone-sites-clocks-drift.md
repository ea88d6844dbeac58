# ledger-636: A lone site's drifting clocks pass the promised 200 ms

**Status:** Open. No fix was tried, and there is no test yet.

**Found by:** A model acting as a tester, in one run on a lab.

**How it showed.** Site B was down. Site A's clocks stepped by 150 ms, and drifted by 0.9 ms a second for four minutes. Times were 350 ms ahead, and five payments with 290 ms left got `deadline_passed`.

**Cause.** `confirm_own` keeps a clock confirmed while the other site is unheard, and the estimate then ignores the witness.
