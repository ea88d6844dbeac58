# clients-60: A payment above a file's header passed for a title

**Status:** Fixed.

**Found by:** A model's review of the new CSV reader.

## How it showed
`meridian batch` skipped a row above the header without a word, if the row lacked a cell or had another delimiter.

## Cause
A title was any line with fewer filled cells than there are wanted columns.

## Fix
A line above the header is also refused if it holds two numbers between any of the delimiters.

## Tests
`a_payment_above_the_header_does_not_pass_for_a_title` failed without the fix.
