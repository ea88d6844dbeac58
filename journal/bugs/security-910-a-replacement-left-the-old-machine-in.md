# security-910: A replacement could succeed and leave the old machine in

**Status:** Fixed. It was in no release.

**Found by:** A model acting as a tester of the fix of [security-885](security-885-a-replacement-could-not-be-confirmed.md), which caused it.

**How it showed.** The revocation of a replacement was refused, and the operators gave the new witness its key with `certs revoke` and `certs rotate`.
When that machine was lost, `machines replace --again` exited with 0. But the lost machine's key stayed valid, and the cluster took it back.

**Cause.** The command took a range that `issued/` had and the nodes lacked as proof that the machine had never had a key, and only sent that range.

**Fix.** With `--again` the command always replaces the machine, as the manual says. Only a run without it finishes an earlier replacement, and that says that the machine keeps its place.
Looking for a key beyond the range would not do, since another admin host may have issued it.

**Test.** `a_machine_that_got_its_key_by_a_rotation_after_a_refused_replacement_can_be_replaced`, on real processes.

**Cost.** If a run with `--again` is refused, the second operator must leave that out. The refusal says so.
