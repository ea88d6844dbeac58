# security-32: The check before a revocation counted on a node that was still catching up

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
It was found by reading. With a status in which a2 was still copying a partition, the check let a1 and b1 be revoked without `force`, although the voters that are left cannot commit without a2.
It was not tried on processes.

## Cause
The check asked only whether a node is up.

## Fix
A node that is in a state transfer does not count, and neither does one that has not finished restart recovery in all its partitions. The status now says that, as `rejoined`.
Demanding that each node be `ready` would have refused harmless revocations at random, because no node is ready during an election in any of its partitions.

## Tests
`certificates::a_node_that_is_still_copying_a_partition_does_not_make_a_revocation_safe` failed without the fix.
So did `a_node_that_has_not_rejoined_does_not_make_a_revocation_safe`. `the_status_says_which_nodes_have_rejoined` tests the new field on processes, and
`an_election_does_not_make_a_harmless_revocation_need_force` that it is enough.

## Cost
A node that copies one partition, or has not rejoined one, is counted in none. The status has one more field. The peers' protocol is unchanged.

## Review
A second model read the first half of the fix and found nothing: it only refuses more, during a state transfer, and `force` still overrides it.

A second model read the second half, ran the test of the status, and found nothing. The check only refuses more.
