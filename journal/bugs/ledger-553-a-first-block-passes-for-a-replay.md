# ledger-553: A first block or opening was reported as a replay

**Status:** Fixed.

**Found by:** `nothing_is_used_up_before_the_switch_and_an_earlier_releases_transfer_is_returned_after_it`, once, on a starved machine.

**How it showed.** The answer to an account's first block had `replayed: true`.

**Cause.** By reading, there are two, and the run does not show which it was. A gateway logs a copy after 200 ms without an answer. If the first answer was lost, it passed on the copy's, which found the account blocked already.
The test also resent a request after `outcome_unknown`, and a replay is then right.

**Fix.** A call with copies in the log gets `outcome_unknown` in place of `replayed: true`. The test allows a replay only after that answer.

**Test.** `a_refusal_that_is_not_stored_is_final_only_without_a_copy_in_the_log` has the case.

**Cost.** A true replay whose answer takes over 200 ms, and over four commits, must be sent once more.
