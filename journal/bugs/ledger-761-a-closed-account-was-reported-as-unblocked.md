# ledger-761: A closed account was reported as unblocked, and an operator's repeated block was not audited

**Status:** Fixed from rules 7.

**Found by:** A model acting as a tester, on a lab.

**How it showed.** A member's unblock of a closed account got `done`, where a block got `account_closed`. So did the block of an account that had been closed while blocked.
An operator's block or unblock that only raised the revision was missing from the audit log.

**Cause.** Rules 5 added a second command for those, and it lacked two steps of the first.

**Fix.** It has both from rules 7.

**Tests.** The two in `rules_7.rs` show the old result by rules 6, and the right one by rules 7.
