# replication-21: Ordinary moves made a node forget that it had withdrawn with lost commits

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading, and then in the replication scenarios. a3 had withdrawn. While it was down we added b4 and removed b3, which moved a replica in every group. After a3 had heard of that, each start of it began as if it had never withdrawn.
It withdrew again on seeing the ledger serve. By reading, it would instead have made the ledger wait for an operator after a power loss.

## Cause
A start dropped the record if the log ended before the group's `changed_at`. That was meant to detect a disaster recovery, but a move sets `changed_at` too.

## Fix
A start drops the record only if its term is below that of the last recovery, as it already did for logs that had moved away.

## Tests
`a_node_remembers_its_lost_commits_although_every_group_has_moved_a_replica` failed without the fix with "a3 has forgotten that it withdrew".
`a_recovery_lets_a_node_that_had_withdrawn_take_part_again` checks that a recovery still drops the record. We did not run it on real processes.

## Cost
None.

## Review
A second model read the start and the conversion, and found nothing. A conversion either clears the record or leaves the log's term below the recovery's.
