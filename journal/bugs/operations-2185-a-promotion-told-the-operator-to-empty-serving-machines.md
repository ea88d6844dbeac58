# operations-2185: A repeated promotion told the operator to empty the serving machines

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

## How it showed
After `promote --without b` and `recover --lost b`, a repeat said to move a1's data away. Site a had the only copies.

## Cause
It took any later ledger ID in the cluster file for that of a later promotion.

## Fix
The file's `recoveries` say which ledger the standby became. If that is the plan's, the command says that the promotion is over, and names the machines that must rejoin.

## Tests
`a_repeated_promotion_stops_for_an_old_ledger_that_is_back_and_for_a_recovery`, on real processes.

## Cost
None.
