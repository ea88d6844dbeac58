# liveness-2121: Drills passed while prompt holds expired

**Status:** Fixed. The fault was the drills'.

**Found by:** A model's runs of the drills at full size, at `ee03c792`.

**How it showed.** `rolling-disaster --confirmed` let 118,043 holds of prompt payees expire, and `power-loss --confirmed` 743. Both printed the count, and exited with 0.

**Cause.** The count was a target only of the drills that have a limit on their outage or their slow time. The others had no way to tell a hold that the ledger had failed from one that no ledger could have saved.

**Fix.** Every run has the target. A hold is left out only if its time ran out in an outage, which is a span in which steps were sent and none was decided. Its payee's answer must have been ready no earlier than a second before the outage, and must have had less than a second after it. Such holds are counted in `expired_in_an_outage`.

Two more things in the load were wrong:

- It retried a refused post in one queue with all its refused holds, although the manual tells banks to retry posts first. Now that holds are refused on purpose, its own queue would let holds expire. Posts and voids go first.
- It timed a hold's way to the feed from the hold's first attempt. `drill overload` puts refused holds off until the run is over, so it reported feeds that were 22 to 26 s late when they were not. The feed is now timed from the attempt that took effect. The hold's own latency still includes every retry.

**Tests.** `an_outage_excuses_only_the_holds_that_no_ledger_could_have_saved`, `only_a_span_with_failures_and_no_decision_is_an_outage` and `a_payees_answer_is_retried_before_any_hold`.
