# operations-2225: A net can never be booked once its booking's ID is used for something else

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** There are two ways. After a restore that kept a cut-off and lost its booking, a member sends a transfer with the ID that it had read in its feed. Or one `treasury` operator takes the ID from `settlement report --json`, and uses it for an unblock, which needs no approval.
Every `settlement book` then gives `conflict` for that member, which keeps money that the central bank has paid it too.

**Cause.** The ID depends only on the cut-off and the member. `settlement/src/attempts.rs` goes on to the next ID only after a refusal in the audit log, and takes any change under those IDs for an attempt.

**The fix to try.** Count only fundings and withdrawals as attempts, and go on to the next ID after anything else. Hash the attempt's number into the ID, so that a member cannot guess the next one.

**Test.** [`a_net_can_never_be_booked_after_a_restore.py`](../../testing/known_issues/a_net_can_never_be_booked_after_a_restore.py) and [`one_operator_keeps_a_net_from_ever_being_booked.py`](../../testing/known_issues/one_operator_keeps_a_net_from_ever_being_booked.py) are expected to fail.
