# ledger-40: A funding's reservation is listed as a doubtful transfer

**Status:** Fixed.

**Found by:** A model's review of the code.

## How it showed

`recover` listed the ID of a funding that was in flight as a doubtful debit of account 1, whose owner had never sent it and could not look it up.

## Cause

A [reservation](ledger-37-a-funding-and-a-transfer-share-an-id.md) is logged as a transfer from account 1 to itself.

## Fix

The list leaves reservations out. They are always declined, so their outcome cannot change.

## Tests

`a_recovery_that_is_told_not_to_wait_lists_the_declined_transfer_that_it_pays` logs one beside the invoice.
