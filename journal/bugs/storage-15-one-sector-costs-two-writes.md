# storage-15: One bad sector across the last two writes passed for a torn write

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In a test of the store, 512 bytes were zeroed where one write ended and the last began. The start cut off both, and kept the bootstrap mark. `meridian recover` would have seen no damage.

## Cause
Only a wholly intact later batch counted as proof that the unreadable one had been fsynced, and so perhaps acknowledged.

## Fix
An intact manifest of a later write is proof too. The log is then salvaged, and keeps all but the entries in that sector.

Damage that leaves no later manifest still passes for a torn write, and so does a newest file that is cut short or deleted. If a start took that for damage, an ordinary power loss
that tore a quorum's writes would stop the ledger. Restart recovery treats such a disk as an old one.

## Tests
`a_lost_sector_between_the_last_two_writes_is_not_taken_for_a_torn_write` failed without the fix.

## Cost
A start after a crash reads up to 2 MiB more. It was not measured.

## Review
A second model reviewed it by reading only, and found no ordinary torn write, or leftover in a reused file, that passes for damage.
