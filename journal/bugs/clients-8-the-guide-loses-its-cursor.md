# clients-8: The guide's feed reader overwrote its cursor with an error

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
After a restore, `read_feed` got a 412, stored its body as a page, and left the cursor `null`.

## Cause
`call` succeeds for every 4xx, and `read_feed` merged any body into its books.

## Fix
`read_feed` fails unless the body has a `next`.

## Tests
The guide's example now reads its feed across a restore, and `test_the_guide_leads_from_a_certificate_to_a_reconciled_day` failed without the check.
The reproduction passes.

## Cost
None.

## Review
A second model broke the check with an empty answer: see [clients-15](clients-15-an-empty-answer-loses-the-cursor.md).
