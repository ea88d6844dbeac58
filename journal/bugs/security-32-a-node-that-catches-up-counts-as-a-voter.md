# security-32: The check before a revocation counted on a node that was still catching up

**Status:** Partly fixed. A node that is up and copies nothing still counts, although it may not have rejoined.

## How it showed
It was found by reading. With a status in which a2 was still copying a partition, the check let a1 and b1 be revoked without `force`, although the voters that are left cannot commit without a2.
It was not tried on processes.

## Cause
The check asked only whether a node is up.

## Fix
A node that is in a state transfer does not count. Demanding that each node be `ready` would cover the rest, but no node is ready during an election in any of its partitions, so
harmless revocations would be refused at random. The status does not say whether a node has rejoined.

## Tests
`certificates::a_node_that_is_still_copying_a_partition_does_not_make_a_revocation_safe` failed without the fix.
`certificates::known_issues::a_node_that_has_not_rejoined_does_not_make_a_revocation_safe` is expected to fail.

## Cost
A node that copies one partition is counted in none.

## Review
A second engineer read the fix and found nothing: it only refuses more, during a state transfer, and `force` still overrides it.
