# clients-71: Another member could widen a statement's CSV

**Status:** Fixed.

**Found by:** reading, and then on a lab.

## How it showed
After any payer had sent one payment with a reference, the payee's CSV had 13 columns in place of 8. Two pages of one statement could differ.
A reader that unpacks eight cells, or loads them into a table, would have stopped. One that splits at commas would have met quoted text.

## Cause
The columns depended on the page's postings.

## Fix
They depend only on the request: `columns=all`, or `--all-columns`.

## Tests
`p11_p12_p13_fees_settle_with_their_payment_and_returns_never_exceed_it`.

## Cost
A reader that wants references must ask for them.
