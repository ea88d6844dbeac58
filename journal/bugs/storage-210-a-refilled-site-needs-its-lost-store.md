# storage-210: A site that had lost its store did not always get its history back

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
Site a returned empty while store a was down. In one return of five, a node lacked history for as long as that lasted.

## Cause
It had copied some uploaded records from a neighbour that knew no watermark yet. From then on it could only delete them, which needs every store. A node with an old disk was always in that state.

## Fix
A backfill also heeds the watermark of the gap's source. If a store keeps it from deleting its older records, it copies up to 1 GiB of the gap from the peer, which needs only one store.

## Test
`an_empty_disk_copies_no_uploaded_record_from_a_peer_that_knows_no_watermark` and `an_old_disk_becomes_whole_while_one_store_is_down`.

## Cost
Up to 1 GiB for each partition, until the store is back. An old disk that lacks more still waits for the store.
