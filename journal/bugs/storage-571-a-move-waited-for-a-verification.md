# storage-571: A replica's move waited for a running verification

**Status:** Fixed.

**Found by:** A model that reviewed the moving of replicas, in report 84.

**How it showed.** A machine released no partition that `verify` was reading, and took on no other meanwhile. With a long archive that could last hours.

**Cause.** The check held the partition's files until its end.

**Fix.** It stops at its next read. `verify` names that replica as not checked, as it does one that had left before its turn.

**Test.** `a_partition_that_leaves_ends_its_verification_which_reports_no_damage` failed without the fix. It replaces a test that demanded the wait, and still demands that no damage is reported.

**Cost.** That verification is incomplete.
