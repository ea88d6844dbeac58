# replication-2007: The heir answered during a cut

**Status:** Fixed.

**Found by:** A model, with the simulator's seed 97310367 at `ee03c792`. Another saw a starved node do it on real processes.

**How it showed.** During a cut, b3 replayed the outcome of a transfer that had first been sent in that cut. The answer was true, but only the side with the witness may answer (P5).

**Cause.** The heir executes the log through the witness, and only its failure detector kept it from answering. b3's clock ran at a twentieth of its rate. So a timeout decided an answer, and the product was wrong, not the check.

**Fix.** A node of the site without the grant answers a call only after a round trip to the holder that began after the call arrived.

**Test.** `heir_whose_clock_is_slow_answers_nothing_that_it_learns_through_the_witness`, which failed in 3 of 4 runs before the fix.

**Cost.** While a grant is held, that site's calls need one round trip across the link, beside their commit.
