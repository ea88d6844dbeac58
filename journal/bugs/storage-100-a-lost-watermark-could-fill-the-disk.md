# storage-100: A lost watermark could fill the disk

**Status:** Fixed.

**Found by:** A lead of [report 282](../reports/282-review-of-the-deletion-of-local-history.md), tried on real processes.

## How it showed
A node with 20 local segments lost its file `watermark`, while one store was paused. It copied all three deleted segments back within four seconds. A long history would not have fitted.

## Cause
A start looks only at the newest 16 segments, so the deleted ones passed for damage, and were repaired.

## Fix
If the checkpoint knows of an upload, the archive must have its first segment, a gap or a watermark. Otherwise the partition is set aside and copied from a peer, as it already was with fewer segments.

## Test
`a_lost_watermark_is_noticed_however_many_segments_are_local`.

## Cost
One `stat` for each partition at a start.
