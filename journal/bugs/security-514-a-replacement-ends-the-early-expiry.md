# security-514: Once site B's last node has been replaced, the other certificates expire together, and first

**Status:** Open. No fix was tried.

**Found by:** A model acting as a tester of the fix of [security-462](security-462-all-nodes-expire-at-once.md), from the certificates' dates.

## Cause
That node's 355 days count from its own certificate's issue. A replacement over ten days after the others' issue therefore expires after them.

## Why it stays
Its certificate could end ten days before the others'. But an admin host does not know which certificates the others have installed, and late in their year the new machine's would be expired from the start.

The warnings still come 60 days ahead, and rotating all the nodes together restores the order.

## Tests
`one_certificate_still_expires_first_after_that_nodes_replacement` is expected to fail.
