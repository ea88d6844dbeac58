# operations-77: `lab restore` took a rehearsal's lab apart, and then refused its backup

**Status:** Fixed.

**Found by:** A testing model who reviewed the fix of [operations-76](operations-76-a-rehearsals-backup-becomes-a-real-ledger.md), on real processes.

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
A testing model who did not write the fix read it, and found that it refuses nothing that used to succeed. On real processes, a rehearsal's lab that refused its own backup kept its processes and passed `meridian verify`, and a stopped one started again.
That backup still started another rehearsal, and a real lab was restored in place twice. The test fails without the fix. No existing test was changed.

A restore that fails for a later reason still leaves the lab's files in `former/N`, from where they can be moved back. The testing model saw that after taking the authority's key out of a lab by hand.
