# operations-2152: A ledger that has moved confirms backups and revocations

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

## How it showed
With the old cluster file, `backup take` succeeded and claimed every answer up to the present, although it lacked all that the promoted ledger had settled. `certs revoke` succeeded too, and the key went on paying.

## Cause
Only the gateway asked whether the ledger was closed. The routes that the API answers by itself did not.

## Fix
One table says what each standing allows, and the routes' guard applies it: [Decision 2150](../decisions/2150-one-table-for-a-ledger-that-has-ended.md).

## Test
`moved_ledger::a_ledger_that_has_moved_confirms_nothing_and_cannot_be_reopened`.

## Cost
A backup or a `verify` that runs during a planned move waits, and fails if the move succeeds.
