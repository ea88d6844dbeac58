# security-2240: A restore or a promotion brings a retired root back

**Status:** Fixed for a restore of a backup from after the retirement. Open for a promotion, and for an earlier backup.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** The authority's root was replaced and retired. A restore then used the vault's older `ca.pem`, and a promotion used a standby that had missed the last copy of that file. Neither warned, and both new ledgers accepted the retired root's certificates.

**Cause.** Only the files say which roots are trusted. A restore compares only the authority's name, and `standby/certificates.rs` checks that a machine lacks no root, but not that it has one too many.

**Fix.** A backup has the `ca.pem` of the host that took it. `restore` refuses if that of `--succeeds` trusts an older root, and says where the last one is to be found.
For the rest, store the oldest trusted root in the policy, where it can only rise. The standby and the object stores already carry the policy. That has not been tried.

**Test.** `the_root_is_replaced_under_load_and_a_backup_from_before_is_still_restored` has the restore. [`a_promotion_brings_a_retired_root_back.py`](../../testing/known_issues/a_promotion_brings_a_retired_root_back.py) is expected to fail.
