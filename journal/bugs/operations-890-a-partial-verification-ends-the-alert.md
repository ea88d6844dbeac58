# operations-890: A verification that read no object ended the alert for a damaged one

**Status:** Fixed.

**Found by:** A model, on a lab.

**How it showed.** Both copies of an object are damaged, and `verify` raises `MeridianVerifyFailed`. `verify --old-records none` then ended that alert, although the damage remained.

**Cause.** The metric followed the latest verdict, whatever that verification had read.

**Fix.** The verdict's audit entry says if old records were left out. The metric shows a failure if the latest verification failed, or the latest that left nothing out.
Such a verdict is still recorded, because a ledger with years of history can afford no other, and must be able to end `MeridianVerifyMissed` and the alerts that it raises itself.

**Tests.** `a_verification_that_reads_no_object_does_not_end_the_alert_for_a_damaged_one`, on real processes, was expected to fail. It watched the metric for a minute. It now watches until the second verdict shows in it.
`a_verification_without_the_old_records_ends_only_the_alert_of_its_own_kind` has the other orders.

**Cost.** The request has one more field. If every node refuses it, as those of earlier releases do, the command repeats it without. A node that starts reads the audit log back to the last whole verification, or for 35 days.
