# ledger-444: A gateway that heard too few clocks let payments settle after their deadlines

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** Site B started 8 s behind, so the ledger took its time. A machine of site A was then cut off from site B, or paused. There a payment settled 3 s after its deadline, and a hold was granted with a time in the past.

**Cause.** The time comes from the clocks that the leaders hear, and the doubt from those that the gateway hears. A gateway that heard only its own site, or nobody, had no doubt.

**Fix.** A gateway needs the same clocks as a leader, and otherwise holds back every step that depends on the time. It looks again as soon as it wakes from a pause. A doubt also covers the next 3 s,
in which a deadline can pass on the way to the log.

**Test.** `gateway_that_does_not_hear_the_slow_clocks_lets_no_deadline_pass`.

**What remains.** While slow clocks are in dispute, a step that a pause or a slow link holds up for over 3 s after its gateway has passed it can still settle late by the true time. Its settlement time is before its deadline.
A leader could drop it, but would have to pick it out of a batch of other calls' chains.

**Cost.** A node that has just started or woken, or is cut off from a site that serves, answers such steps with `clocks_in_doubt`, even if every clock is right. Clients then go to another.
