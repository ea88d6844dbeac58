# operations-77: `lab restore` took a rehearsal's lab apart, and then refused its backup

**Status:** Fixed.

**Found by:** A tester who reviewed the fix of [operations-76](operations-76-a-rehearsals-backup-becomes-a-real-ledger.md), on real processes.

## How it showed
A lab was made from another cluster's backup, and took a backup of its own. `meridian lab restore` with that backup, in the same directory, was refused. By then it had stopped the lab and moved its files to
`former/1`, so `lab up` failed for want of `lab.json`. No data was deleted. `meridian restore` was not affected, because it changes nothing before that check.

## Cause
The fix of operations-76 refuses in the step that writes the new cluster. A lab retires its old cluster before that step.

## Fix
The lab makes the same check before it stops anything.

## Tests
`a_rehearsals_lab_is_left_as_it_is_when_its_own_backup_is_refused` failed without the fix.

## Cost
None.

## Review
Nobody else has reviewed this fix.
