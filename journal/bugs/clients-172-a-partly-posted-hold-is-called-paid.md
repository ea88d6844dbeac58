# clients-172: `meridian batch` called a hold that was posted in part wholly paid

**Status:** Fixed.

**Found by:** A model that tested `8eb05ddc` from outside.

## How it showed
A hold of 500 was posted for 100. Its row was counted as 500 that are already paid or held.

## Cause
The fix of clients-164 compared the hold's amount, and not the post's.

## Fix
Such a row is counted as `partly paid`, and its message names the amount that is paid.

## Tests
`a_hold_that_was_posted_in_part_is_called_neither_paid_nor_unpaid`.

## Cost
None.
