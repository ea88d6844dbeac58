# membership-19: Removing a node that had withdrawn with lost commits deleted their only record

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading, and then in the replication scenarios. a3 had withdrawn with commits that the ledger had lost, and the status said to keep its data directory. We added a4 and removed a3, which is how
a working machine is exchanged. a3 cleared all six logs and deleted its checkpoints, and the status then waited for nothing.

## Cause
Only a node's replicas knew that it had withdrawn. A log that has moved away is kept until the node has caught up in another group, or has no replica left. The move of the last replica met that second condition,
and took the knowledge with it.

## Fix
A node remembers that a replica moved away after it had withdrawn, and then clears no log. A start finds the same fact in the stored state of those logs, unless a disaster recovery has come since.
The removal itself goes on as before.

## Tests
`a_node_with_lost_commits_keeps_them_although_it_is_removed` failed without the fix with "a3 has lost its log". It also restarts a3 between its last move and its dismissal. We did not run it on real processes.

## Cost
Such a machine leaves the cluster with all its data on its disk. Once it has left, the status no longer names it. No format changes. Speed was not measured.

## Review
A second model ran a recovery's conversion on a node that had withdrawn, and some of whose replicas had moved away since. It no longer counts as withdrawn, as `a_recovery_lets_a_node_that_had_withdrawn_take_part_again` shows.
By reading, a recovery's term is above that of every log on a survivor's disk, including those that have moved away. The same check for the replicas that stay was wrong: see [replication-21](replication-21-moves-made-a-node-forget-its-withdrawal.md).
