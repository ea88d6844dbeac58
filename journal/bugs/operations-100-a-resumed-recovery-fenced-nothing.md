# operations-100: A resumed recovery with other survivors converted them without fencing the lost machines

**Status:** Fixed.

**Found by:** [A model's review](../reports/164-review-of-the-fixes-to-recovery.md).

## How it showed
A run stored its plan while site A was out of reach. It was resumed with fewer survivors, reached site A, converted b1, and was then refused. Another run recovered site A to a second ledger.

## Cause
The fence was left to the second recovery that follows such a run. That one can be refused or declined, and a converted directory has no seal.

## Fix
A resumed run always fences the lost machines that it reaches.

## Tests
`a_resumed_run_with_fewer_survivors_fences_the_lost_machines_before_it_converts_any` failed without the fix.

## Cost
If that ledger never serves, the operator must delete `superseded` on those machines to recover them.
