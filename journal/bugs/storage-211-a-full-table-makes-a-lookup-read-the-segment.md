# storage-211: In a quiet partition, an old lookup read 20 MB for each segment

**Status:** Fixed, for history that this release indexes.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
With the accounts uneven over the partitions, one lookup read 66 MB, and got no answer from stores of 20 MB/s.

## Cause
A segment of nothing but decisions has three times as many IDs as its table holds. The index dropped them all, so a search of a full bucket read the rest of the segment.

## Fix
The index drops only the first 270,000 time-ordered IDs of a segment, which its table is sure to list. Each run says below which offset an earlier release did otherwise, and only there is a segment read.
A larger table would have changed every object's length, and an object is never rewritten.

## Test
`p2_an_id_that_has_left_the_index_is_found_and_never_looks_new` damages the records that the table leaves out, and still finds the IDs around them.

## Cost
Such a partition keeps about 20 bytes of index for each further ID. History that an earlier release has indexed stays slow until that index is deleted and rebuilt.
