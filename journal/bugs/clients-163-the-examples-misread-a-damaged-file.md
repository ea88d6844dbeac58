# clients-163: The example banks misread a damaged file

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
It was found by reading. `Bank.java` paid under an ID that had lost a digit, so correcting the file would pay twice. Both examples paid an amount in which the file was cut off.

## Cause
`UUID.fromString` pads a short group. Neither example looked at the end of the file.

## Fix
`Bank.java` refuses an ID that does not print as it was written. Both refuse a file that has no last line end.

## Tests
`test_a_malformed_file_pays_nothing`.

## Cost
The examples refuse a complete file without its last line end too, and say why.
