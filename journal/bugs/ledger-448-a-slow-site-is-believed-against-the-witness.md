# ledger-448: A site that started slow was believed against one right clock and the witness

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** Site A started 5 s behind, and two machines of site B died. The doubt ended, and a payment settled 3 s after its deadline.

**Cause.** The one right clock passed for a fast one, and only a site that served alone asked the witness.

**Fix.** A node asks the witness about any time that the two sites have not confirmed, once it hears both.

**Test.** `a_site_that_started_slow_is_not_believed_against_one_right_clock_and_the_witness`.

**Cost.** None while the clocks agree.
