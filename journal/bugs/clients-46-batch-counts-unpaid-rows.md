# clients-46: `meridian batch` counted rows that paid nothing as settled

**Status:** Fixed.

**Found by:** A model's review.

## How it showed
Three rows of 100 with one ID gave "3 of 3 transfers settled", and paid 100. Last month's file gave the same line as a new one.

## Cause
Nothing compared the IDs, and the summary ignored `replayed`.

## Fix
A repeated ID refuses the whole file, with its lines. The summary counts and adds up each kind of result ([decision 150](../decisions/150-one-csv-reader-and-an-honest-summary.md)).

## Tests
`a_file_that_could_pay_wrongly_is_refused_with_the_line_and_the_reason` and the two tests after it in `member_commands.rs`.
