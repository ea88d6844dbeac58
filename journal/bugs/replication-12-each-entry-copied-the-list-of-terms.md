# replication-12: Each committed entry made a copy of the log's whole list of terms

**Status:** Fixed.

## How it showed
It was found by reading. The event loop would have become slower with each change of leader, until it copied 192 kB for every entry of every partition.

## Cause
The fix of [promises-2](promises-2-a-node-with-lost-commits-waited-silently.md) put up to 8,000 terms into `Applied`. The node built an `Applied` for each entry, only to read its term.

## Fix
It asks for the position alone, and builds an `Applied` only for a checkpoint.

## Tests
None, since only a timing would show it.

## Cost
None. The gain was not measured.
