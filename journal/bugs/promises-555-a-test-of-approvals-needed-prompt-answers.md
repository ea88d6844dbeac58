# promises-555: A test of approvals needed prompt answers

**Status:** Fixed. The test was wrong.

**Found by:** `an_ordered_batch_is_paid_as_far_as_any_proposals_approve_it`, once, in a slow build.

**How it showed.** `meridian batch` did not exit with 1. On a lab whose nodes were paused for up to 150 or 250 ms at a time, it exited with 2. The approved rows had settled, and the others had `outcome_unknown`.

**Cause.** An attempt had gone unanswered, and could still be paid if somebody approved it. The client is then right not to pass the next attempt's refusal on.

**Fix.** The test runs the command again while it exits with 2, as its message says. It now also checks the refusal's reason.

**Test.** That test.

**Cost.** None.
