# security-524: After a recovery, a host forgets its last backup

**Status:** Open. No fix was tried.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** After two backups and a recovery, the second backup was deleted. `restore` took the first without asking.

**Cause.** `last_backup.rs` reads only the present ledger's record. It should compare with the greatest of all.

**Test.** None yet.
