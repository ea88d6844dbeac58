# ledger-61: No check value covered how a transfer is logged

**Status:** Fixed.

**Found by:** A model's review of ordered batches.

## How it showed
It was not seen in a run. In a packed entry one bit tells an ordered transfer from a plain one. Had it flipped before the entry got its code, every replica would have looked for the debit
account in the wrong partition, and declined the transfer for good. Another bit lets a chained transfer overtake the one before it.

## Cause
The check value that follows a transfer to its entry covered the request, and not the kind of command that holds it.

## Fix
The gateway adds the kind, and the leader checks it with the rest.

## Test
`a_transfer_that_is_logged_in_another_way_has_another_check_value`.

## Cost
One addition for each command, at the gateway and at the leader.
