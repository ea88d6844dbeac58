# security-2240: A restore or a promotion brings a retired root back

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** The authority's root was replaced and retired. A restore then used the vault's older `ca.pem`, and a promotion used a standby that had missed the last copy of that file. Neither warned, and both new ledgers accepted the retired root's certificates.

**Cause.** Only the files say which roots are trusted. A restore compares only the authority's name, and `standby/certificates.rs` checks that a machine lacks no root, but not that it has one too many.

**The fix to try.** Store the oldest trusted root in the policy, where it can only rise. Backups and the standby already carry the policy.

**Test.** [`a_restore_brings_a_retired_root_back.py`](../../testing/known_issues/a_restore_brings_a_retired_root_back.py) and [`a_promotion_brings_a_retired_root_back.py`](../../testing/known_issues/a_promotion_brings_a_retired_root_back.py) are expected to fail.
