# replication-41: After a power loss, a voter with an old disk and the leaders waited for each other

**Status:** Fixed.

**Found by:** The reviewing model of an earlier fix.

## How it showed
In the review of [replication-22](replication-22-a-node-deleted-the-only-lost-commits.md). a2 gave partition 0 away and became a voter of partition 1. The power failed, and a2 alone started on a disk from before those moves.
No partition elected a leader, in the scenarios and on real processes, and the status waited for `a2 to hear from the leaders`. The runbook had no step for that.

## Cause
The fix of replication-22 lets a node start no replica until the leaders have confirmed its former logs. Partition 1 could not resume until it had polled a2's replica,
and no partition resumes while another is stalled, so partition 0 had no leader to confirm anything.

## Fix
A node starts a replica at once if the partition has no leader, and its newest log counts the node as a possible voter. A node that was away while the ledger resumed without it is no such voter, so the rule of replication-22 still holds for it.

Our first attempt did only that, and the test still failed, because the empty log of an earlier stay was in the way. Such a log may now go too, if it is not itself unconfirmed.

**What is left.** If the replica has moved away and back, and the disk is from before the log was confirmed, that log is in the way. It must not be deleted, and only a start reads a log from the disk.
A node is usually in that state for about two heartbeats. The runbook now says to restart it.

## Tests
`the_ledger_resumes_after_a_power_loss_although_a_voters_disk_is_from_before_its_moves` failed without the fix, with "the ledger does not resume". With the fix, the same steps on real processes ended in normal service.
`the_ledger_resumes_after_a_power_loss_although_a_voters_disk_has_a_former_log_in_its_place` is expected to fail, and `a_restart_lets_a_voter_use_the_former_log_of_a_replica_that_has_come_back` checks the way out.

## Cost
No format or protocol changes. A node with lost commits could start an empty replica before it has been compared, if the only replicas that it reaches have no leader and are so far behind that they count it as a voter. It still keeps every unconfirmed log.

## Review
A second model read the fix, and found nothing beyond the cost above. No unconfirmed log is deleted, and a node that has withdrawn still deletes none.

## The rest
A node whose former log is in the way of a replica that the group relies on exits with status 1, and the next start reads that log.
`the_ledger_resumes_after_a_power_loss_although_a_voters_disk_has_a_former_log_in_its_place` demands the exit, and service after the start. It was not run on real processes.
