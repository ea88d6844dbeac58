# ledger-23: A feed's scan could take a newly appended record for damage

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
It was found by reading, and shown with a unit test. The node logs that its intact archive is damaged, and overwrites the record with a peer's identical copy. The scan fails, so its page waits
200 ms for the gateway to ask again. No answer is wrong. It did not occur in 20 s at 3,000 transfers a second with 140 live feeds.

## Cause
A round of scans caches the archive's blocks, and the last block is cut short where the archive ends. Since the fix of [ledger-1](ledger-1-statements-stop-each-other.md), a scan can join a round
that has begun. It may need a record that was appended to that block after it was cached.

## Fix
A block is read again if the archive has more of the wanted record's place than the cache does.

## Tests
`a_record_that_was_appended_after_its_block_was_cached_is_not_taken_for_damage` failed without the fix.

## Cost
A round may read the last block again after each append. Speed was not measured.

## Review
A second model read the fix and found nothing. A block that cannot be read is now tried again for each record, which costs only reads.
