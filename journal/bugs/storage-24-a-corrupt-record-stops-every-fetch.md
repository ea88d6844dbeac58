# storage-24: One corrupt record at the end of a replica's archive made every fetch fail

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In the store's tests, we flipped the last bit of a replica's archive. Each fetch from a healthy peer then failed, for the two minutes that we tried. The scrub would have ended that, but it reads 226 GB a day.

## Cause
A fetch first compares the last 168 bytes that both nodes have. It took any difference for another history, and told the operator to empty the data directory. Nobody noted the damage, on either side, so nobody repaired it.

## Fix
The source checks the records in those bytes, and so does the fetching node if they differ. A corrupt one is repaired in the usual way, and a later fetch succeeds.

## Tests
`a_corrupt_record_where_a_fetch_would_begin_is_repaired_on_either_side` failed with "gave up waiting until the fetch succeeds", in its first case, which is the fetching node's.

## Cost
The search that this added was itself a bug: see [storage-200](storage-200-a-transfer-id-passes-for-an-archive-record.md). Its fix also ends the wait for the scrub after longer damage, and the wrong advice.

## Review
A second model read both sides of the fetch, and found nothing. The search is bounded, and it repairs only records that fail their own check.
