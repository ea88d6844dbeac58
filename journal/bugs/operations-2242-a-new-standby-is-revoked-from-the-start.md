# operations-2242: A new standby's certificate can be revoked from the start

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** The operator `standby` had been renewed with the standby's cluster file. A later `standby init` exited with 0, but the nodes refused the new standby's certificate as revoked, and it never followed.

**Cause.** `standby init` chooses the serial number from this host's `issued/` alone, and the revocation was recorded in the old standby's.

**The fix to try.** Ask the nodes for their revocations first, as `certs issue` does.

**Test.** [`a_new_standby_is_revoked_from_the_start.py`](../../testing/known_issues/a_new_standby_is_revoked_from_the_start.py) is expected to fail.
