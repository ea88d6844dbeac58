# operations-96: `recover` reported no loss although outcomes could change

**Status:** Fixed.

**Found by:** A model's review of [ledger-21](ledger-21-a-wrong-result-is-logged.md).

## How it showed
After a wrong result had been logged, the verdict on real processes was "No acknowledged transfer can be lost". Members may have been told that wrong result.

## Cause
The plan dropped receipts that do not add up, and had their epochs executed again. The risk looked only for missing entries.

## Fix
Such receipts are a risk since the stable epoch's time. The logs show them only once every partition has that epoch's receipt, so the runbook says to add `--announce-loss` if nodes halt and the dry run sees nothing.

## Tests
`halt_the_voters_and_recover` asserts the verdict, and failed without the fix. `receipts_that_do_not_agree_are_not_stable_and_the_outcomes_since_are_at_risk` checks the time.

## Cost
Members reconcile after such a recovery.
