# replication-12: Each committed entry made a copy of the log's whole list of terms

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
It was found by reading. The event loop would have become slower with each change of leader, until it copied 192 kB for every entry of every partition.

## Cause
The fix of [promises-2](promises-2-a-node-with-lost-commits-waited-silently.md) put up to 8,000 terms into `Applied`. The node built an `Applied` for each entry, only to read its term.

## Fix
It asks for the position alone, and builds an `Applied` only for a checkpoint.

## Tests
The script `list_of_terms_is_not_copied_for_each_entry` counts the copies. Without the fix it failed in 4 of 4 runs, with about 60 copies for 20 entries in each of three partitions.

## Cost
None. The gain was not measured.
