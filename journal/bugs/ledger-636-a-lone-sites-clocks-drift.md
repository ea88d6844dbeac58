# ledger-636: A lone site's drifting clocks passed the promised 200 ms

**Status:** Fixed. It was a wrong answer.

**Found by:** A model acting as a tester, in one run on a lab.

**How it showed.** Site B was down. Site A's clocks stepped by 150 ms, and drifted by 0.9 ms a second for four minutes. Times were 350 ms ahead, and five payments with 290 ms left got `deadline_passed`.
Clocks that drifted behind, or machines that stood still with both their clocks, likewise let true deadlines pass.

**Cause.** A clock stayed confirmed for as long as the other site was unheard, and the estimate then ignored the witness.

**Fix.** Each node carries the other site's last time on with the witness's monotonic clock ([decision 700](../decisions/700-the-witnesss-monotonic-clock.md)).
A lone site's doubt reaches to that time or to the witness's wall clock, whichever is nearer. A clock that is over 200 ms from both is no longer confirmed, so its correction needs no restart.

Another such model showed that a suspended site lets deadlines pass at once, and that a jump of its counters puts the time a day ahead. The first fix left both open until the witness's next answer.
So a lone leader now holds each step that depends on the time until the witness has answered a question that was sent after the step arrived. After a gap in its monotonic clock it has no time before such an answer.
The script `lone_site_that_was_suspended_lets_no_deadline_pass` and `a_lone_site_whose_counters_have_jumped_has_no_time_until_it_has_asked_the_witness` failed without that.

**Tests.** These failed without the fix: `a_lone_sites_drifting_clocks_decide_no_deadline_and_their_correction_needs_no_restart`, `no_restart_lets_a_lone_sites_drift_begin_anew`,
`a_lone_sites_drift_counts_also_while_the_witness_is_down` and `a_lone_site_whose_machines_stood_still_with_both_clocks_lets_no_deadline_pass`.
`one_wrong_clock_of_the_witnesss_two_delays_no_lone_site_even_across_its_restart` guards against a wrong fix.

**Cost.** While a site serves alone, a witness whose two clocks drift or stand still together gives the same readings as such a site. Steps within that error then get `retry`, and holds do once it is over 1.1 s,
until the witness's clock is corrected. In a lone site, holds, posts, voids, payments with a deadline, and transfers in the same batch are logged after a round trip to the witness, where that used to run beside the commit.
