# storage-50: A migration strands an interrupted recovery

**Status:** Fixed.

**Found by:** A model's review, on real processes.

## How it showed
`d1827beb`'s `recover` was killed when it had sealed a3 and the witness. `migrate` refused those two, and converted the other four survivors.
The old `recover` then refused the migrated directories, and the new one refused the sealed ones. `lab up` migrates in the same way.

## Cause
`migrate` sees one machine, and cannot be undone. Nothing on a survivor that is not sealed shows that a recovery is under way.

## Fix
`migrate` converts a sealed directory too, and keeps its seal, its ledger ID and its plan. This release's `recover` then finishes the work.
On installed clusters, the `recover` of `d1827beb` and of `45a28ac3` was cut off on one machine before each of its four changing steps. After a migration, this release finished all eight.

## Tests
`a_recovery_can_be_finished_although_the_survivors_that_it_had_not_sealed_were_migrated` was expected to fail, and passes.
