# clients-460: `meridian batch` paid 25 for the amount `25,5`

**Status:** Fixed.

**Found by:** The model that made [decision 351](../decisions/351-a-csv-row-is-refused-only-if-it-has-two-readings.md), which left it open.

## How it showed
Under the header `id,credit,amount,reference`, the row `ID,34,25,5` was read as 25 with the reference 5. So was `1250,125` as 1250.

## Cause
Only two digits counted as decimals, and three only after a number of up to three.

## Fix
Any cell of one to three digits may be the end of the sum before it, except a lone `0`, which changes no sum. The row is refused only if it is valid in both readings, as before.

## Tests
`csv::a_row_that_could_be_read_in_two_ways_is_refused` has both rows, and failed without the fix.

## Cost
A sound file with commas is now refused if an unquoted code of one digit, or of three, directly follows an unquoted amount. The message names three ways to mend it.
