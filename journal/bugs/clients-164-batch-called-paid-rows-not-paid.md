# clients-164: `meridian batch` called paid rows "not paid" if `--references` differed from the run that paid them

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
Three rows were paid with the option. Without it, dry or not, they were "not paid: other transfers have these IDs", which invites paying the file again under new IDs.

## Cause
The ledger's `conflict` was right, but the command worded every conflict as not paid.

## Fix
It looks each conflict up. A row whose ID is settled or held with the same accounts and amount is counted as `other terms`. The exit status is still 1.

## Tests
`a_row_that_was_paid_with_a_reference_is_not_called_unpaid_without_it`.

## Cost
One lookup for each conflict.
