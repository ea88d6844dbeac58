# storage-204: A copy that had rotted in S3 was neither mended nor reported

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
MinIO answers for a rotten object with 503, or breaks the body off. The read fell back to the other store, and the status counted nothing. With both copies rotten, `backup upload` refused.

## Cause
Only wrong bytes counted as damage. An error counted as a store that is down.

## Fix
A copy that cannot be read whole is read in pieces of 1 MiB. A piece that fails while the store gives its label counts as zeros, and the copy is then judged as any other. So it is replaced, unless
its other pieces show another history. A read that a store has failed or left unanswered is made again in the background, and a second failure has the object mended.

## Test
`a_copy_that_its_store_fails_to_give_counts_as_damaged_and_is_replaced` and `a_read_that_failed_while_its_store_was_down_makes_no_suspect`.

## Cost
A store that failed reads at random could have an intact copy overwritten with the same bytes. [Decision 1120](../decisions/1120-only-a-stores-own-word-counts.md) narrows which failures count.
