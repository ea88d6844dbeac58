# clients-2450: A gateway believes a cut-off node that its site still serves alone

**Status:** Fixed. No release had it.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** Site A served alone, lost the witness too, and site B took over. A gateway in site A then took that site's two relays for a quorum whenever B's stalled. An inbox passed a pacs.008 for good, and a recall was acknowledged with copies only in the site that was about to be lost.

**Cause.** The gateway asked any one node for the grant. A node that is cut off still names its last grant, beside the mode `unavailable`.

**Fix.** It takes the grant only from a node that can serve. If none answers in a second, no site counts as alone.

**Test.** `the_current_status_is_never_that_of_a_node_that_is_cut_off`. Both of the tester's scripts pass.
