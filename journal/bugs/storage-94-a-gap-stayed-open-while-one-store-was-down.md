# storage-94: A new machine never became whole while one store was down

**Status:** Fixed, before any release had it.

**Found by:** A model's review of the deletion of local history, by asking what a new machine does after a site has been lost with its store.

## How it showed
With one of two stores stopped, a wiped node in a lab lacked 253 MB of history until that store was back. It copied none of the newer records either, which no store has.
Its peers answered for it, so no answer was wrong. But those records had a copy fewer, and no replica of the partition could move.

## Cause
A backfill first raises its watermark, under the conditions of a deletion. Those asked every store for the last object, although no copy of it was deleted.

## Fix
Every store must have a segment of which this disk gives up any byte. For a last segment that lies in the gap, one store is enough.

## Test
`an_empty_disk_becomes_whole_while_one_store_is_down`.

## Cost
None. A node that returns with an old disk has records to give up, and so still waits for every store.
