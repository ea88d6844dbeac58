# liveness-67: A deferred call missed its deadline

**Status:** Fixed.

**Found by:** The simulator, at seed 5737.

## Cause
Calls that arrive behind a drain wait until replication has taken that drain. The gateway keeps the deadlines, and had not seen them.

## Fix
Each tick refuses the deferred calls that are overdue.

## Tests
That seed, which CI runs.
