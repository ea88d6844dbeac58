# clients-594: A resent ordered batch ran past its stop

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

## How it showed
A long ordered batch stopped at a row that had a used ID and a debit account that was not open. Sent again, it paid the 40 later rows.
With a second stop and no reads left, it even answered `rate_limited` for those rows, which says that they were not started.

## Cause
A resend took each row with a used ID out of the order, since that can have no effect. But the owner is checked before the ID, so such a row can get a refusal, which then stopped nothing.

## Fix
The node replays those rows first, and takes out only the ones that got a stored answer. So nothing new runs after a refusal that may change.

## Tests
`a_used_id_with_an_unopened_debit_account_stops_a_resent_batch_too` failed without the fix.

## Cost
A long resent batch starts its new rows one round later. `a_resent_batch_passes_over_its_decided_part_in_a_few_rounds` had demanded that the first start with the replays, and now counts 13 rounds instead of 12.
