# storage-11: A read error in the scrub stopped the node, so a bad sector was never repaired

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
One EIO in the scrub, or a moment without a free descriptor, stopped a node with status 2. After a restart the scrub would reach the same sector again.

## Cause
The scrub's thread treated every error but a wrong checksum as fatal, although nothing depends on its reads.

## Fix
If the segment can be opened, the place is noted as damaged, and is overwritten with a peer's records. Otherwise the scrub tries again in its next turn. A failed
write during that repair still stops the node.

## Tests
`a_read_error_in_the_scrub_does_not_stop_the_node` puts a folder in a segment's place, and sees the node ask for a repair. On the old store it stops. No real device was made to fail.

## Cost
An error that would have passed can cause one needless repair of 256 KiB.

## Review
A second model read the change, and found no fault in it. Nothing was run.
