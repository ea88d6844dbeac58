# storage-21: A gap was never closed if one of its two sources had a replaced entry

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading the fix of [storage-4](storage-4-one-flipped-bit-discards-every-log.md), and then in a script. A stranded replica had two sources: an old leader whose last entry had been replaced, and a peer
with the right one. If it asked the old leader first, its gap stayed open for good. Nothing wrong was stored, but a ledger that needed that log would have gone on waiting.

## Cause
The replica dropped what it had pulled when the second source contradicted it, and then waited. At the timeout it turned to the next source, which was the old leader again.

## Fix
It asks the same source again at once, from the beginning of the gap.

## Tests
`gap_is_closed_although_the_first_source_had_a_replaced_entry` failed 3 of 3 runs without the fix: "timed out waiting until the gap is closed". It was not run on real processes.

## Cost
None.

## Review
A second model read the fix and found nothing: it asks again only after dropping entries, and checks what it pulls as before.
