# operations-2153: A ledger that has moved takes a new standby, and moves again

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

## How it showed
An operator made the next standby with the old cluster file. It filled, and a second planned move reported no loss. The same 100 settled in both promoted ledgers.

## Cause
A standby registers through its reports, which a closed ledger still took. The move took a closure that was already final for its own.

## Fix
A closed ledger keeps the standby that it had. A new standby fetches no cut until a node has taken its report, and the move checks that the closed ledger's standby is its own.

## Test
`moved_ledger::a_ledger_that_has_moved_takes_no_second_standby`.

## Cost
None.
