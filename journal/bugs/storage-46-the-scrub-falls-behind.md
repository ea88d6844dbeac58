# storage-46: At full load the scrub falls ever further behind the archives

**Status:** Fixed.

**Found by:** A reviewing model of the store, by reading. [storage-12](storage-12-the-scrub-misses-damage.md) fixed the other half of that finding.

## How it showed
The scrub read 2.6 MB/s, and at 40,000 transfers a second the archives grow by twice that. Each pass therefore took longer than the one before, without limit.
Damage to a record that nobody reads stayed unrepaired for that long. This was calculated, and not run.

## Cause
The pace was fixed.

## Fix
The pace follows the length of what is on the disk, so that a pass takes at most 14 days. Following the growth, as we first planned, is not enough: at any
fixed rate, a longer archive makes a longer pass.

## Tests
`the_scrub_keeps_up_with_the_archives_at_full_load` was expected to fail, and compared two rates. It now steps through two years of growth, and bounds every pass.

## Cost
Nothing up to 3 TB on a node. A month at full load, kept locally, needs 18 MB/s. Its effect on latency has not been measured.

## Review
None yet.
