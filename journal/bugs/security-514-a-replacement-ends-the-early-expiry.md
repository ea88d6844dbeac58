# security-514: Once site B's last node has been replaced, the other certificates expire together, and first

**Status:** Fixed.

**Found by:** A model acting as a tester of the fix of [security-462](security-462-all-nodes-expire-at-once.md), from the certificates' dates.

## Cause
That node's 355 days count from its own certificate's issue. A replacement over ten days after the others' issue therefore expires after them.

## Fix
Its certificate ends ten days before the median of the others' in the host's files. The earliest would be wrong in the middle of a rotation, and the latest after another replacement.

It gets its full 355 days in two cases. One is a rotation once the warnings have begun, since the others are about to be renewed too. The other is a replacement in the last ten days, which would be expired from the start.

## Tests
`one_certificate_still_expires_first_after_that_nodes_replacement` was expected to fail.

## Cost
A host that has missed a rotation gives that node a needlessly short certificate. The status and the alert warn of it.
