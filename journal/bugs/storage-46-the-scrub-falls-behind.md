# storage-46: At full load the scrub falls ever further behind the archives

**Status:** Open. No fix was tried, because it is a limit of capacity, and gives no wrong answer.

**Found by:** A reviewing model of the store, by reading. [storage-12](storage-12-the-scrub-misses-damage.md) fixed the other half of that finding.

## How it showed
The scrub reads 2.6 MB/s. At 40,000 transfers a second the archives grow by [about 4.5 MB/s](../decisions/22-state-transfer-copies-the-archive-first.md#limits). Under that load around the clock, each pass therefore takes longer than
the one before, without limit. Damage to a record that nobody reads stays unrepaired for that long, and so does damage to a checkpoint, which is read once in a pass. This was calculated, and not run.

## Cause
The pace is fixed, and does not depend on the load.

## Fix
None. The pace would have to follow the archives' growth, and its effect on latency be measured. Every read of a record still checks its checksum, and `meridian verify` reads everything.

## Tests
`the_scrub_keeps_up_with_the_archives_at_full_load` is expected to fail. It only compares the two rates.

## Cost
None, since nothing was changed.

## Review
There is no fix to review.
