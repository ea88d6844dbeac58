# clients-155: The CSV reader paid half an amount, changed references, and let a header swallow rows

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
With `--references`, a row that ended in `2,500` and had no reference paid 2. Under `id,debit,amount,credit,note`, the row `ID,12,25,90,34` paid 25 to account 90.
A quoted reference lost its outer spaces, and its own outer quotes. A header with an unclosed quote swallowed rows, and the exit status was 0.

## Cause
The parser gave cells without their quoting, so the reader unquoted them a second time. It looked for a split amount only in an ignored column, and for line breaks only in the rows.

## Fix
A cell keeps whether it was quoted. The header gets the check for line breaks. A row is refused if it is also valid with its amount joined to the next cell ([decision 351](../decisions/351-a-csv-row-is-refused-only-if-it-has-two-readings.md)).

## Tests
`clients/rust/tests/client/csv.rs`.

## Cost
A file with commas is refused if an unquoted reference of two or three digits could end the amount before it. The message names three ways out.
A row whose reference an earlier release had changed is counted as `other terms` if its file is sent again.
