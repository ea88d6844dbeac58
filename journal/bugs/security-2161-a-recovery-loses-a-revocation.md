# security-2161: A recovery loses a confirmed revocation

**Status:** Open. No fix has been tried.

**Found by:** A model that read the manual of release 9, and another that showed it on real processes.

**How it shows.** A revocation is confirmed by the machines that a recovery then gives up. Unless the admin host or an object store knows of it, the key works again in the new ledger.

**Cause.** The policy is confirmed by a majority of the machines, which need not include both sites.

**The fix to try.** Confirm a revocation only once both sites have it, or admit no caller after a recovery until operators have confirmed the list.

**Test.** [`a_recovery_loses_a_revocation.py`](../../testing/known_issues/a_recovery_loses_a_revocation.py) is expected to fail.
