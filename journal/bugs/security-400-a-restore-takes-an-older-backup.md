# security-400: A restore took an older backup, because the newest had been deleted

**Status:** Fixed on the host that took the backups, and on any host if the ledger has object stores.

**Found by:** A model's review of [security-7](security-7-a-forged-backup-is-restored.md).

## How it showed
With the newest backup deleted, `restore` took the one before it. Only the time that it printed showed that.

## Cause
The directory is then exactly what it honestly was earlier, and the command looked at nothing else.

## Fix
`backup take` already records its cut beside the cluster file. `restore` now refuses a backup that is earlier than that, unless `--backup` names it. `backup check` reports `later_backup_taken`.
It does not fail, because a second directory may rightly hold older backups.

The nodes also put the latest backup's epoch into the object stores, and `restore` compares that ([decision 1800](../decisions/1800-the-object-stores-keep-the-policy.md)).

Without a store, another host has no such record, and the audit log is lost with the cluster. Nothing is then left that could show the deletion.
Whoever deletes a backup can also put back every other file as it was, so a mark in the earlier backup would not help. The restore then has the same inputs as if the later backup had never been taken, and in that history it must succeed.

## Tests
`a_restore_does_not_take_an_older_backup_because_the_newest_was_deleted`, on real processes. Without the fix, the restore succeeded.
`a_host_that_took_no_backup_notices_that_the_newest_was_deleted` has no store, and is expected to fail. `a_host_that_took_no_backup_learns_from_the_stores_that_the_newest_was_deleted` has stores.

## Cost
A restore from a directory that does not have the host's last backup needs `--backup`.
