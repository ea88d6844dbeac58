# replication-19: Two restarted nodes each waited for the other's partition

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In the simulator, with six machines a site, a2 and a5 restarted and could not reach the witness for a while. Each got recovery entries from its own partitions, and site B's processes died 100 ms later.
The ledger then waited for site B, although it had all that it needed to go on.

## Cause
The fix of replication-15 caused it. Neither node used its entries in its first 150 ms. After that, a2 waited because a5's partitions were stalled, and a5 because a2's were.

## Fix
A node uses its entry if the partition has a quorum in contact only with nodes that have yet to rejoin. It still waits in its first 150 ms, and while another partition shows a quorum of lost disks.

## Tests
`site_dies_just_after_voters_of_different_partitions_have_restarted` failed in 6 of 6 seeds without the fix, and passes 18 of 18 with it.

## Cost
It brought back a narrow case of [replication-15](replication-15-emptied-nodes-rejoin-a-partition-that-kept-its-leader.md). So a node whose own disk is empty or seen to be old still waits.

## Review
A second model read the fix, and found nothing beyond the case under Cost.
