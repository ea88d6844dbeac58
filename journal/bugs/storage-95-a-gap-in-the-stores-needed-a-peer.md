# storage-95: A gap that lay wholly in the stores could be closed only with a peer

**Status:** Fixed, before any release had it.

**Found by:** Two models' reviews, by asking what a recovery takes for a whole copy.

## How it showed
A recovery keeps a replica that lacks only what the stores have. If all the survivors were like that, as just after a site has been refilled, none could ever call an ID new or read an old record.
We saw the gap stay open in a store's test, and reasoned the rest.

## Cause
The watermark waited for the index, and the index is read from the stores only below the watermark. Also, the gap ends at the source's watermark, which is usually ahead of the one in
its checkpoint. A survivor whose log lacked those uploads did not even know the objects' names.

## Fix
The gap stores its source's watermark. If no peer can help, the backfill raises the watermark to that, and the index is rebuilt from the stores as a lost one is.

## Test
`a_replica_that_lacks_only_what_the_stores_have_becomes_whole_without_a_peer`.

## Cost
A node whose peers are all briefly away begins to read the stores, until it can copy their index. `meridian status` says how much its index lacks, which `a_lost_index_calls_no_id_new_until_it_has_been_rebuilt_from_the_stores` checks.
