# ledger-193: A late unblock lifted a newer block

**Status:** Fixed, from rules 5. It was a wrong answer.

**Found by:** a model that tested 45a28ac3 from outside.

**How it showed.** An unblock was delayed. The member blocked the account again, and was told that it was so already. The unblock then arrived, and opened the account. The reverse happened too.

**Cause.** A request for what was so already made no new revision, so the older request still fitted.

**Fix.** Such a request raises the revision by two, if the revision is still the one that it saw. It changes no row.

**Test.** `a_late_unblock_does_not_lift_a_block_that_was_asked_for_again`, which has the old outcome by rules 4, and `a_late_repeat_of_a_block_does_not_undo_an_unblock`.

**Cost.** A program must unblock with the revision that it was last told, and cannot count its own blocks. An unblock of an account that was never blocked takes one of its member's slots.
