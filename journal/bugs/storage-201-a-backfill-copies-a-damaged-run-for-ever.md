# storage-201: A backfill copied one damaged index file for ever

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
A bit had flipped in the first page of a running node's index file. Its emptied neighbour copied that file again and again, at 50 MB/s, and never got its history.

## Cause
The source checked every page but the first. The copier deleted the bad copy, and counted the turn as progress.

## Fix
The source checks that page too, and rebuilds the run. A copy that cannot be used is the peer's failure, so the next peer is asked.

## Test
`a_source_rebuilds_a_run_whose_header_is_damaged_and_does_not_send_it_for_ever`.

## Cost
None.
