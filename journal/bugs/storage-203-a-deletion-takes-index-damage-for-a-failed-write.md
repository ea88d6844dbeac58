# storage-203: One flipped bit in the ID index stopped a node at every start

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
With a small `keep_local`, a bit flipped in the last page of the newest index file. The node exited within seconds of each start.

## Cause
A deletion flushes the index, a flush reads the earlier runs' marks, and the deletion passed that damage on as a failed write. A failed flush also left its IDs outside the memtable, so a
second flush before the rebuild would have stored a run that lacked them.

## Fix
Both callers treat the result in one way. A flush that fails puts its IDs back.

## Test
`a_flush_that_meets_a_damaged_run_stops_nothing_and_loses_no_id`.

## Cost
None.
