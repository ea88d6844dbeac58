# ledger-444: A gateway that heard too few clocks let payments settle after their deadlines

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** Site B started 8 s behind, so the ledger took its time. A machine of site A was then cut off from site B, or paused. There a payment settled 3 s after its deadline, and a hold was granted with a time in the past.

**Cause.** The time comes from the clocks that the leaders hear, and the doubt from those that the gateway hears. A gateway that heard only its own site, or nobody, had no doubt.

**A fix that was replaced.** A gateway needed a clock of each site, and its doubt covered the next 3 s. A step that was held up for longer still settled late, and nodes refused steps although every clock was right.

**Fix.** The leader drops such a step as it makes the entry ([550](../decisions/550-the-leader-judges-the-doubt.md)).

**Test.** `gateway_that_does_not_hear_the_slow_clocks_lets_no_deadline_pass`, `payment_that_is_held_up_beyond_its_deadline_does_not_settle_by_slow_clocks` and `a_step_in_doubt_takes_the_rest_of_its_chain_along_and_nothing_else`.

**Cost.** During an upgrade, a new gateway that hears too few clocks relies on a leader that may not have the check yet.
