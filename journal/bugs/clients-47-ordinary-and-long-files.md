# clients-47: Spreadsheets' files were refused, and a long file aborted `meridian batch`

**Status:** Fixed.

**Found by:** A model's review.

## How it showed
Semicolons, capitals, a title or a column of names got "the header must be…". A million rows took 1.3 GB.

## Cause
Two parsers of our own compared the header literally. The command held every row, every result and the JSON report.

## Fix
One reader on the `csv` crate, and a command that works in parts ([decision 150](../decisions/150-one-csv-reader-and-an-honest-summary.md)).

## Tests
`a_file_gives_the_same_accounts_however_it_was_saved` and `a_long_file_takes_little_memory`.
