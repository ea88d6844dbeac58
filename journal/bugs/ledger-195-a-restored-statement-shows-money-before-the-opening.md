# ledger-195: After a restore from a backup of `eb8aab4`, a statement showed money before its account was opened

**Status:** Fixed for every later restore. A ledger that an earlier release has restored keeps the wrong dates.

**Found by:** a model that read the manual.

**How it showed.** It was known, and written in the manual. A statement that ended before the account's opening showed its opening balance, and not zero.

**Cause.** Those backups lack the list of each cut-off's first opening, and we had thought that nothing else says so.

**Fix.** The audit log counts each partition's openings, in their order among the cut-offs. A restore recomputes the list from that.

**Test.** `a_cut_that_does_not_date_its_openings_gets_the_same_dates_from_the_audit_log`. The frozen backup has no account that was opened after a cut-off.

**Cost.** None.
