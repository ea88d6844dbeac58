# ledger-1260: A corrupt quote could overflow a sum

**Status:** Fixed. No release had it.

**Found by:** A model, with `a_corrupt_message_causes_no_panic_and_stops_a_replica_before_its_epoch_is_stable` and its twin for receipts.

## How it showed
Both tests panicked in `decide_ordered`. A replica must halt with a reason instead. No answer was wrong.

## Cause
Since every debit is decided in one function, what a batch has moved is added to the quote's two figures. A corrupt quote can lie at either end of their range.

## Fix
The sums saturate, and the epoch's checksums then stop the replica.

## Tests
Those two, which now also have an ordered batch of pays and holds.
