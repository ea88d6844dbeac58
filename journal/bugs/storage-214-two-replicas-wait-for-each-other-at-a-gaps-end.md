# storage-214: Two replicas waited for each other if the only whole copy ended at a gap's end

**Status:** Fixed.

**Found by:** A model that read 45a28ac3.

## How it showed
By reading, and then in a test of two stores. The whole copy needed the other's later checkpoint, and the other needed its old records.

## Cause
Both copy only after comparing some bytes, and they had none in common.

## Fix
A fetch compares only what lies after the source's gap, even if that is nothing. Replication has chosen that source, so their logs are of one history. The backfill then has bytes to compare.

## Test
`the_only_whole_copy_ends_just_where_a_peers_gap_does_and_each_gets_the_rest_from_the_other`.

## Cost
An archive of another history that ends at exactly that byte is not noticed by the fetch. `verify` would show it.
