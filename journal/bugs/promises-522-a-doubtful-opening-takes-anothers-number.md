# promises-522: An opening in doubt takes another member's number

**Status:** Open. No fix was tried.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** Site A logged member 3's opening of account 77, and was cut off. Site B opened 77 for member 2, settled 900 to it, and was lost with the witness.
Member 3 truly told the recovery that it had no answer, and got the account. The resent 900 went to member 3. If site A had logged both openings, member 2's answer `opened` changed nothing.

**Cause.** `opened` binds no other request, and [the pause of openings](../decisions/346-a-loss-withdraws-permissions.md) begins only after the cut.

**What to try.** Let `opened` preempt the other openings of that number, and let the pause cover the epochs in doubt.

**Test.** None yet.
