# clients-45: A run of transfers went on reporting the old ledger's outcomes after the client had accepted a new one

**Status:** Fixed.

**Found by:** A testing model of the clients, on real processes.

## How it showed
A program sent 100 transfers with Python's `transfer_all` or Java's `transferAll`, and took the first outcome. The ledger was restored from an earlier backup, another call raised `LedgerChanged`, and the program accepted the new ledger.
The run then reported 99 more as settled and ended normally, although the ledger had none of them.

## Cause
Outcomes wait in a queue until the caller takes them, and the ledger was checked only when they arrived. The Rust client already checked again.

## Fix
Both clients check the ledger as they hand over each outcome.

## Tests
`test_a_run_of_transfers_yields_no_waiting_outcome_of_a_replaced_ledger` and `aRunOfTransfersReportsNoOutcomeThatWasWaitingWhenTheLedgerChanged` fail without the fix.

## Cost
None.

## Review
A testing model who did not write the fix ran the case that first showed the bug, with 100 transfers and with 300, which is more than the window. Both clients reported nothing more and raised `LedgerChanged`. Without a restore, both reported all 100.
Each test fails without the fix, and neither depends on a timing. The Python test's name was too long for the linter, and was shortened.

By reading, the batches, the feeds, and Rust's follower and import hold no answer back from the caller. Java's `statement` fetches its first page before it returns, so that page can be read after a change of ledger, like any result that a call has already returned.
