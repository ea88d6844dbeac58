# storage-1382: With object storage, a refilled node may report damage that it does not have

**Status:** Open. A model found it by reading, and has not reproduced it.

## How it would show
After a start, a node that was refilled since the watermark last rose warns that its archive is damaged at the watermark, and repairs it from a peer. No record is lost, and no answer is wrong.

## Cause
The watermark lies a few bytes before a segment's end. A refilled node has only those bytes of that segment, in a plain file with a hole before them.
`Archive::take_inventory` asks for the segment's length from its start. Since packing, a hole there counts as a missing packed file, so the length is zero.

## The likely fix
Measure the first segment from the watermark, as `Segments::unbroken_len` does. A test should refill a node with object storage, restart it, and expect no noted damage.
