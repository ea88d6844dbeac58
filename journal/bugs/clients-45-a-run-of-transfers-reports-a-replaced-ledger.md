# clients-45: A run of transfers went on reporting the old ledger's outcomes after the client had accepted a new one

**Status:** Fixed.

**Found by:** A tester of the clients, on real processes.

## How it showed
A program sent 100 transfers with Python's `transfer_all` or Java's `transferAll`, and took the first outcome. The ledger was restored from an earlier backup, another call raised `LedgerChanged`, and the program accepted the new ledger.
The run then reported 99 more as settled and ended normally, although the ledger had none of them.

## Cause
Outcomes wait in a queue until the caller takes them, and the ledger was checked only when they arrived. The Rust client already checked again.

## Fix
Both clients check the ledger as they hand over each outcome.

## Tests
`test_a_run_of_transfers_yields_no_outcome_that_was_waiting_when_the_ledger_changed` and `aRunOfTransfersReportsNoOutcomeThatWasWaitingWhenTheLedgerChanged` fail without the fix.

## Cost
None.
