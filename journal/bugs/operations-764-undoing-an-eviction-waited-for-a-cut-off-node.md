# operations-764: `evict --undo` reported an outage if one running node was cut off or revoked

**Status:** Fixed.

**Found by:** A model acting as a tester, on labs.

**How it showed:** The command waited for all of `--wait`, and said that too few voters were in contact. Meanwhile the ledger was `normal`, and transfers settled.

**Cause:** It waited for every node's view, and a node that is cut off sees an outage for as long as that lasts.

**Fix:** It waits for the best-informed view, and for those of the other nodes that serve, as the eviction itself does.

**Test:** `undoing_an_eviction_does_not_wait_for_a_node_that_is_cut_off` failed without the fix.

**Cost:** The command may return while a single node does not serve yet.
