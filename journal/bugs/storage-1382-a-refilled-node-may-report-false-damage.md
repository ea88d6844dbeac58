# storage-1382: With object storage, a refilled node reported damage that it did not have

**Status:** Fixed. A model found it by reading.

## How it showed
After a start, a node that was refilled since the watermark last rose warned that its archive was damaged at the watermark, and repaired it from a peer. No record was lost, and no answer was wrong.

## Cause
The watermark lies a few bytes before a segment's end. A refilled node has only those bytes of that segment, in a plain file with a hole before them.
`Archive::take_inventory` asked for the segment's length from its start. Since packing, a hole there counts as a missing packed file, so the length was zero.

## The fix
The inventory measures the watermark's segment from the watermark, as `Segments::unbroken_len` does. It costs nothing.

## The test
`a_refilled_archive_is_damaged_at_its_watermark_only_if_it_lacks_those_bytes` opens such an archive, and failed before the fix. It then deletes that file, which must still be noticed.
