# promises-1412: Two fault tests relied on luck to reach their situation

**Status:** Fixed in the tests. The ledger was right in both.

**`evicted_site_whose_halves_are_cut_apart_keeps_few_fallbacks`** failed with seed 1 after a change of the pace. It waits up to 8 s for each of twelve checkpoints of the second partition.
The load debits four accounts among twelve partitions, and entries without commands do not count towards a checkpoint. That partition took none for 8 s, while the same machines took dozens for others. That it had no command is inferred from this.
The script now sends it a transfer if 4 s pass without one. The limit is still 8 s, and the check of the fallbacks is unchanged.

**`a_revocation_does_not_succeed_while_the_nodes_that_missed_it_serve`** failed five times of five on a busy machine. The witness handed the grant to site A about 1.5 s after the cut, and the revocation then rightly succeeded.
Site B now has a transfer that neither site A nor the witness stores, so the grant stays where it is. The assertions are unchanged.
