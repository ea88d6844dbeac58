# storage-17: Two damaged ends stopped the ledger, although a third replica had every entry

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In a simulator script site A served alone, and lost power. a1 and a2 had a damaged last entry, and a3 was intact. The ledger waited for ever, in 4 of 4 runs.

## Cause
A [salvaged log](storage-4-one-flipped-bit-discards-every-log.md) says where it ended, but restart recovery used that only to find a loss. Both logs were shorter than the commits that a3 remembered
of them, so they counted as a quorum of old disks.

## Fix
A lost end is judged as the end of a stranded log is. The disk counts as lost only if no replica reaches that end, or if a peer remembers a later commit.

## Tests
`two_voters_with_damaged_ends_catch_up_from_the_third` failed without the fix.

## Cost
None that we know of.

## Review
A second model reviewed it by reading only, and found no fault. A lost end that no replica reaches, or that is below a remembered commit, still counts as a lost disk.
