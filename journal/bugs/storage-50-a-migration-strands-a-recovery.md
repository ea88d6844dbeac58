# storage-50: A migration strands an interrupted recovery

**Status:** Open. It needs an operator who skips the first step of docs/upgrading.md.

**Found by:** A model's review, on real processes.

## How it showed
`d1827beb`'s `recover` was killed when it had sealed a3 and the witness. `migrate` refused those two, and converted the other four survivors.
The old `recover` then refused the migrated directories, and the new one refused the sealed ones. `lab up` migrates in the same way.

## Cause
`migrate` sees one machine, and cannot be undone. Nothing on a survivor that is not sealed shows that a recovery is under way.

## Fix
None yet. `migrate` could keep the seal, if this release's `recover` were shown to finish an earlier release's plan from each of its steps.
Until then the sealed machines must be emptied, which loses whatever only they have. In this run the ledger then resumed with every answer unchanged.

## Tests
`a_recovery_can_be_finished_although_the_survivors_that_it_had_not_sealed_were_migrated` is expected to fail.
