# storage-13: The audit log and the cut-offs stay in memory for ever

**Status:** Open. No fix was tried, because it is a limit of capacity, and gives no wrong answer.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading `ledger/src/admin/audit_log.rs`. In a test, partition 0's state grows with every cut-off.

We loaded audit logs of 5,000 cut-offs and of 200,000 fundings, and measured the growth of the process. The cut-offs had 140 members.

| Each | Memory | In a checkpoint | So |
|---|---|---|---|
| Cut-off | 10.8 KB | 2.2 KB | 4 MB a year at one a day, 94 MB at one an hour, and 5.7 GB at one a minute |
| Change to an account | 270 bytes | 74 bytes | 270 MB for a million |

Transfers add nothing.

## Cause
They are part of partition 0's state, which deduplicates admin operations by them. Every full checkpoint and every backup holds them all.

## Fix
None yet. Old entries would have to move to the archive, and an operation's ID be looked up there before it is logged, as a transfer's is. That changes the archive's format and
the deduplication of fundings, where a mistake pays twice, so no small fix is safe.

## Tests
Expected to fail: `old_cutoffs_and_audit_entries_leave_the_memory`.

## Cost
None.
