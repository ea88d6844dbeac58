# storage-13: The audit log and the cut-offs stay in memory for ever

**Status:** Fixed, from rules 4. What was written before the switch stays in memory.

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
Entries and cut-offs go to the archive, and an operation's ID is looked up there before it is logged, as a transfer's is
([decision 268](../decisions/268-the-audit-log-lies-in-the-archive.md)). Memory keeps the last 256 to 512 outcomes, and the latest cut-off.

## Tests
`old_cutoffs_and_audit_entries_leave_the_memory` was expected to fail until then. `a_funding_that_has_left_the_memory_is_not_paid_again_on_an_old_lookup`,
`an_id_that_only_the_archive_has_stays_used_after_a_restart` and the script `old_admin_ids_are_found_in_the_archive_after_a_site_is_lost` guard the IDs.

## Cost
An admin operation takes a lookup first, and a page of the log or an old cut-off is read from the disk.
