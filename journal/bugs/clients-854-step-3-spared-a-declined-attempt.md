# clients-854: Step 3 spared the declined later attempt of an open hold

**Status:** Fixed, in [the manual](../../docs/ledger-change.md#the-steps). No release had it.

**Found by:** A model acting as a tester of the fix of [clients-815](clients-815-the-steps-dropped-a-holds-replacement.md).

**How it showed.** A hold was voided, a second attempt was declined, and a third settled. A restore kept only the hold. A late copy of the second settled beside the third.

**Cause.** The manual said to use up none of an open hold's later attempts.

**Fix.** Only the one that is still wanted waits for the hold's end.

**Test.** `a_hold_whose_void_was_lost_spares_only_the_later_attempt_that_is_still_wanted`.

**Cost.** None.
