# storage-41: A test of the scrub failed now and then

**Status:** Fixed. The fault was in the test, and the product did not change.

**Found by:** CI.

## How it showed
`the_scrub_finds_a_damaged_checkpoint` failed in CI on `334e94c3`, with "the next checkpoint builds on the damaged one". It then failed in two of six copies that began after different pauses.

## Cause
The scrub reads the checkpoint between two passes over the archive. The test took two repairs of one place for proof of a new pass. But the scrub stays at a record that it has repaired,
so both could belong to one pass. The test passed only if an earlier pass happened to end after it had damaged the checkpoint.

## Fix
The test now damages the archive's last record, and after that repair an earlier one, which only a new pass can find. What it demands is unchanged.

## Tests
The new test passed after each of the six pauses. It fails if the scrub does not mark a damaged checkpoint.

## Cost
None.

## Review
A second model read the scrub and both tests. They agreed that the old one was wrong and that the new one is as strict, and found no race in it.
