# security-2223: Some refused acts of an operator are missing from the audit log

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** These leave no entry: an opening that gets `member_suspended` or `conflict`, a funding under a transfer's ID, and an opening or an unblock in a member's name that gets `over_quota` or `stale_revision`.

**Cause.** `admin/mod.rs` and `passes/mandate.rs` report only what took effect, and `gateway/funding.rs` answers before it logs the operation.

**The fix to try.** Report each refusal with its reason, and store it, so that a retry adds no second entry.

**Test.** [`refused_openings_and_acts_in_a_members_name_are_not_audited.py`](../../testing/known_issues/refused_openings_and_acts_in_a_members_name_are_not_audited.py) is expected to fail.
