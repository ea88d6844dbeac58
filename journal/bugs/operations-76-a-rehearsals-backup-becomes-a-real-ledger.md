# operations-76: A rehearsal's backup could be restored as a real ledger

**Status:** Fixed.

**Found by:** A testing model of the operator's tools, who suspected it. We then showed it on real processes.

## How it showed
`meridian restore` without `--rehearsal` accepted a backup that a rehearsal had taken. The new cluster had the practice transfers, and counted as the real successor. By reading, it could then add the newest
backup to the real directory, which the fix of [operations-13](operations-13-a-rehearsal-writes-the-newest-backup.md) was meant to prevent.

## Cause
Only the cluster file said that a cluster was a rehearsal. Its backups did not.

## Fix
The signed manifest says so, and such a backup can start only another rehearsal.

## Tests
`a_rehearsals_backup_is_not_restored_as_a_real_ledger` failed without the fix.

## Cost
The manifest has a new field, in format 4. A lab that was made from another cluster's backup cannot restore its own backups in place.

## Review
A testing model who did not write the fix read it, and restored a rehearsal's backup on real processes, both in its own lab and over the real one. Both were refused, and the real lab was untouched.
The rehearsal's lab had already been taken apart, which is [operations-77](operations-77-a-refused-restore-takes-a-lab-apart.md). By reading, a rehearsal stays one through a recovery.
