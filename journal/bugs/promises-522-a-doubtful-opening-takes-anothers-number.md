# promises-522: An opening in doubt takes another member's number

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** Site A logged member 3's opening of account 77, and was cut off. Site B opened 77 for member 2, settled 900 to it, and was lost with the witness.
Member 3 truly told the recovery that it had no answer, and got the account. The resent 900 went to member 3. If site A had logged both openings, member 2's answer `opened` changed nothing.

**Cause.** `opened` binds no other request, and [the pause of openings](../decisions/346-a-loss-withdraws-permissions.md) begins only after the cut.

**Fix.** The command now derives what the senders cannot know ([decision 570](../decisions/570-an-unanswered-request-yields.md)). It leaves out the unanswered rival of any row that had an outcome: under one ID, one end of a hold, one return ID or one number.
It also leaves out an unanswered opening, unless another row may depend on it. An unanswered unblock could likewise lift a block that the lost site had renewed. It is now asked about, and from rules 6 left out in the same way.

**Tests.** `an_unanswered_opening_does_not_take_the_number_that_a_lost_site_gave_to_another_member` failed without the fix, on real processes. The tests in `recovery/src/doubt.rs` and `an_unblock_that_is_left_out_lifts_no_block` cover the other kinds.

**Cost.** An unanswered opening that the old ledger had committed must be sent again. Each one that is left out counts among the 58,000 stored answers.
