# membership-932: A node that was cut off confirmed an add that had not been made

**Status:** Fixed. `4702c5b8` has it.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** a1 was cut off, b4 was removed, and b4 was added again at its old address. a1 answered 200, but the cluster had no b4. `machines add` then wrongly said that b4 had been replaced.

**Cause.** A node confirms a change that its own topology shows. An add names no version, so the earlier machine passed for the new one.

**Fix.** A node that is out of touch with the leader of partition 0 answers an add with `retry`. It could not have proposed the add anyway.
It notices a cut within about a second, so a removal and the new add would both have to fit into that.

**A lead.** An add names no version, so a late copy of one could add a machine again after it was removed. That comes from reading, and nobody has shown it.

**Test.** `a_node_that_is_cut_off_confirms_no_add`, on real processes.

**Cost.** While partition 0 has no leader, a repeated add is not confirmed.
