# storage-101: A long merge could hold up the index's flushes

**Status:** Fixed.

**Found by:** A model's reading. No cluster has shown it, and the figures are calculated.

## How it would show
While old runs of the index are merged, new transfers stall for seconds: at 40,000 a second if an fsync takes over 11 ms, and at 250,000 if it takes 2.

## Cause
A step moved 32 entries for each ID that had come since the last. On a disk that was too slow for that, each step took longer than the one before. The same thread flushes every partition's memtable,
and no ID counts as new once that is full.

## Fix
A step merges for at most 8,000 IDs, and leaves the rest for the next.

## Test
`a_merge_that_is_behind_lets_the_flushes_have_their_turns`.

## Cost
While the disk stays too slow, the index gains runs.
