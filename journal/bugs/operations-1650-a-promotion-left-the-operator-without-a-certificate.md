# operations-1650: A promotion left the operator without a valid certificate

**Status:** Fixed, as far as a program can. It cannot copy a key to another host, but it no longer lets that be forgotten in silence.

**Found by:** A model that replaced the authority's root by the manual, and then lost the region ([the report](../reports/1653-a-review-of-the-tests-and-the-manual.md)).

**How it showed.** The promotion and its dry run succeeded. Then every command with `far/cluster.json` got `UnknownCA`, so nobody could run `confirm-blocks`, and payments stayed paused.
Copying the rotated operator's two files into `far/operator` ended that. In a disaster the ledger's admin host may be gone, and the authority's key is offline.

**Cause.** `standby init` copies the operator's certificate once. A later rotation at the ledger revokes that copy, and an unplanned promotion does not use it.

**Fix.** `standby status` exits with 1 if a promoted ledger would refuse this host's operator, or the node of any machine, the witness included. It checks the standby's revocations, the expiry, and every machine's roots.
A promotion and its dry run say the same before they ask. `certs issue` and `rotate` name the step when a ledger has a standby.

A promotion is not refused for it. The ledger then serves reads and feeds, and any operator's current files end the pause.

**Test.** `a_certificate_that_a_promoted_ledger_would_refuse_is_named_beforehand`.
