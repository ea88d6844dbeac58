# operations-576: A refused recovery named the wrong partition as behind

**Status:** Fixed.

**Found by:** A random run of the simulator: seed 52010754, on `195606a9`.

**How it showed.** A dry run was rightly refused, because every log of partition 2 was too short. But it blamed partition 0.

**Cause.** The plan had first given up a copy of partition 0 that had a gap, and kept that partition for its message.

**Fix.** The refusal names the partition whose receipts end first, once such copies are given up.

**Test.** `a_refusal_names_the_partition_that_is_behind_and_not_one_that_has_a_gap`. The seed passed with this fix alone added to that commit. It was not run on real processes.

**Cost.** None.
