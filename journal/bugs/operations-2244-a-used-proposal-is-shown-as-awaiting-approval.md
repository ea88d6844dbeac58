# operations-2244: After a loss, a proposal that was used is listed as awaiting approval

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** Operators must repeat the acts that a loss took away. `approvals list` showed a funding that had been kept just like one that was never made. A repeat with a new ID would fund twice.

**Cause.** `commands/approvals.rs` counts a proposal's uses only if it has an approver, and a loss clears the approver.

**Fix.** The command counts the uses of every proposal. It now reads the audit log from the oldest open proposal, and not from the oldest approved one.

**Test.** `the_list_of_proposals_says_which_have_been_used`.
