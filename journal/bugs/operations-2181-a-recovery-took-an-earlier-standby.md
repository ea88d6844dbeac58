# operations-2181: A recovery took an earlier standby for the present one

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

## How it showed
After a first recovery the ledger had a new standby. In the next disaster the operator gave the old standby's file. The command went on, and lost a payment that the real standby had had for 3 s.

## Cause
Any `--standby` counted as the operator's word on the standby. The command admits the predecessor's standby, for repeats, and never compared standbys' IDs.

## Fix
The command keeps the latest standby's ID for each ledger, from its own file and from the survivors' policies. It refuses an earlier one whenever it makes a plan for that ledger. A repeat that finishes a stored plan makes none, and is not affected.

## Tests
`a_recovery_heeds_neither_an_earlier_standby_nor_a_standbys_revocations_nor_a_rotten_machine`, on real processes.

## Cost
None.
