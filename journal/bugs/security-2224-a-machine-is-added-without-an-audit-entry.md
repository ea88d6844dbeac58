# security-2224: A machine can be added without an audit entry

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** An operator added a4, removed it and added it again within one minute. The cluster had a4, and the audit log ended with its removal.

**Cause.** `operator_log.rs` derives an entry's ID from the operator, the minute and the request, so the second addition passes for a repeat.

**The fix to try.** Put the topology's version into the ID.

**Test.** [`a_machine_is_added_again_without_an_audit_entry.py`](../../testing/known_issues/a_machine_is_added_again_without_an_audit_entry.py) is expected to fail.
