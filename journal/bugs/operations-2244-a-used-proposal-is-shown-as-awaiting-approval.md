# operations-2244: After a loss, a proposal that was used is listed as awaiting approval

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** Operators must repeat the acts that a loss took away. `approvals list` showed a funding that had been kept just like one that was never made. A repeat with a new ID would fund twice.

**Cause.** `commands/approvals.rs` counts a proposal's uses only if it has an approver, and a loss clears the approver.

**The fix to try.** Count the uses of every proposal.

**Test.** [`a_used_proposal_is_shown_as_awaiting_approval.py`](../../testing/known_issues/a_used_proposal_is_shown_as_awaiting_approval.py) is expected to fail.
