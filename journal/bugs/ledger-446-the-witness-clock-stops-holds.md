# ledger-446: A wrong clock at the witness stops holds once a lone site restarts

**Status:** Fixed. The fix of ledger-192 caused it.

**Found by:** A model acting as a tester, which attacked [decision 411](../decisions/411-the-witness-breaks-ties-between-clocks.md) on real processes.

**How it showed.** Site B was down, and all of site A restarted with right clocks. With the witness 60 s behind, holds got `clocks_in_doubt`, and the time stood still. With it an hour ahead, a timely post did too.

**Cause.** A restart forgets that a clock was confirmed. The site then cannot tell a wrong witness from its own wrong start.

**A fix that was undone.** We ignored a witness that was behind the ledger's time. A leap second at the witness then let a fast site take the time a day ahead for good, which is worse than the wait.

**Fix.** The nodes always ask the witness, so the status and `MeridianClockSkew` name its clock. The witness carries the last confirmed time on with its monotonic clock, and confirms a restarted site that agrees with it.
It forgets that time when any clock contradicts it. If the witness restarts too, the site waits for the other one anyway.

**Test.** `a_wrong_witness_delays_no_site_that_starts_alone`, which was expected to fail, and `wrong_clock_at_the_witness_is_reported_and_stops_no_hold_after_a_restart`.
`a_leap_second_at_the_witness_does_not_let_a_fast_site_take_the_time_along` and `the_witness_confirms_no_time_that_the_other_site_has_since_contradicted` guard against wrong fixes.
A random search found that the first version let an answer confirm a clock that had changed since the question.
A model acting as a tester met that too, on real processes, where it put the time a day ahead. That is `the_witnesss_word_for_a_clock_does_not_outlast_a_change_of_that_clock`.

**Cost.** Each data node asks the witness 2.5 times a second.
