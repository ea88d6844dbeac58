# ledger-446: A wrong clock at the witness stops holds once a lone site restarts

**Status:** Open. It is the price of ledger-192's fix.

**Found by:** A model acting as a tester, which attacked [decision 411](../decisions/411-the-witness-breaks-ties-between-clocks.md) on real processes.

**How it showed.** Site B was down, and all of site A restarted with right clocks. With the witness 60 s behind, holds got `clocks_in_doubt`, and the time stood still. With it an hour ahead, a timely post did too.

**Cause.** A restart forgets that a clock was confirmed. The site then cannot tell a wrong witness from its own wrong start.

**A fix that was undone.** We ignored a witness that was behind the ledger's time. A leap second at the witness then let a fast site take the time a day ahead for good, which is worse than the wait.

**Why it is open.** The readings are those of a site that started wrong, where serving gives wrong final answers. The wait ends as soon as the witness's clock is corrected.
Storing the confirmation would not help, since the clock may have changed while the node was down. The nodes could ask the witness in `normal` too, so that an alert named its clock in time. That was not built.

**Test.** `a_leap_second_at_the_witness_does_not_let_a_fast_site_take_the_time_along` guards against that fix. `a_fast_witness_delays_no_site_that_starts_alone` is expected to fail.

**Cost.** None.
