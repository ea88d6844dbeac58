# storage-13: The audit log and the cut-offs stay in memory for ever

**Status:** Open. No fix was tried, because it is a limit of capacity, and gives no wrong answer.

## How it showed
By reading `ledger/src/admin/audit_log.rs`. In a test, partition 0's state grows with every cut-off.

## Cause
They are part of partition 0's state, which deduplicates admin operations by them. Every full checkpoint and every backup holds them all.

## Fix
None yet. Old entries would have to move to the archive, and an operation's ID be looked up there before it is logged, as a transfer's is.

## Tests
Expected to fail: `old_cutoffs_and_audit_entries_leave_the_memory`.

## Cost
None.
