# storage-557: During an upgrade, the earlier `verify` called upgraded nodes wrong

**Status:** Fixed up to 8 million decisions in a partition, before any release had it. The fix of storage-206 caused it.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** `verify` of 195606a9 said that the one upgraded node differed, and should be emptied.

**Cause.** That command compares the share of IDs that each replica has sampled, and new nodes sent 0 for it.

**Fix.** They send 1, which means all. In a longer history the earlier nodes send another figure, so only the new command, which ignores it, can verify a mixed cluster.

**Test.** Every test of `proofs` checks the figure. None runs the earlier command.

**Cost.** None.
