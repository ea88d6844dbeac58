# operations-2242: A new standby's certificate can be revoked from the start

**Status:** Fixed, if the host can reach the ledger.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** The operator `standby` had been renewed with the standby's cluster file. A later `standby init` exited with 0, but the nodes refused the new standby's certificate as revoked, and it never followed.

**Cause.** `standby init` chooses the serial number from this host's `issued/` alone, and the revocation was recorded in the old standby's.

**Fix.** `standby init` asks the nodes for their revocations first, as `certs issue` does. That costs one call to each node. An offline host still needs a copy of the old standby's `issued/`.

**Test.** `a_new_standby_comes_after_the_revocations_that_only_the_ledger_knows_of`, on real processes.
