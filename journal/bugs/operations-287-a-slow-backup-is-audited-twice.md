# operations-287: A backup that needed a second cut was audited as two

**Status:** Fixed.

**Found by:** `the_audit_log_has_each_act_once_with_its_sums_and_the_feed_marks_an_operators_payment`, once, on a starved machine.

**Cause.** `backup take` asks for a new cut if the first is late. Each had a random tag, and the audit log has an entry for each tag.

**Fix.** One run's tags differ only in their last byte, which the note ignores.

**Test.** `a_backup_that_needs_a_second_cut_is_audited_once`.
