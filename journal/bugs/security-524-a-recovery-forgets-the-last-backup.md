# security-524: After a recovery, a host forgets its last backup

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** After two backups and a recovery, the second backup was deleted. `restore` took the first without asking.

**Cause.** The command read only the present ledger's record, and a restore copied none to its new directory.

**Fix.** It compares with the record of the latest ledger that has one. A restore copies the records.

**Test.** `a_host_remembers_its_last_backup_through_a_recovery_and_a_restore` failed without the fix, on real processes.

**Cost.** After an older backup has been restored on purpose, restoring it again needs `--backup` again.
