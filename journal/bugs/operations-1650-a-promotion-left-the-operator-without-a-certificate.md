# operations-1650: A promotion left the operator without a valid certificate

**Status:** Narrowed. The manual has the missing step, but nothing warns if it is forgotten.

**Found by:** A model that replaced the authority's root by the manual, and then lost the region ([the report](../reports/1653-a-review-of-the-tests-and-the-manual.md)).

**How it showed.** The promotion and its dry run succeeded. Then every command with `far/cluster.json` got `UnknownCA`, so nobody could run `confirm-blocks`, and payments stayed paused.
Copying the rotated operator's two files into `far/operator` ended that. In a disaster the ledger's admin host may be gone, and the authority's key is offline.

**Cause.** `standby init` copies the operator's certificate once. A later rotation at the ledger revokes that copy, and an unplanned promotion does not use it.

**Left to do.** `standby status` and the promotion's dry run could check this host's certificate against the standby's roots and revocations. The manual's new step has no test.
