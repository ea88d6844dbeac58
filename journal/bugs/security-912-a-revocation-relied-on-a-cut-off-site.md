# security-912: A revocation relied on a site that could not reach the witness

**Status:** Fixed.

**Found by:** A model acting as a tester, on labs.

**How it showed.** Site b was cut from the witness. `certs revoke --node a1 --node a2` was carried out without `--force`, and the ledger stopped until the link was mended.

**Cause.** The check asks whether site b could serve alone, but reads one node's view. In site a's, the witness and all of site b are up.

**Fix.** The command also reads each site's own views. If no node of a site sees the witness, it counts neither on that site alone nor on the witness's vote for both.
At first a site that gave no answer passed this check, as a reviewing model saw. Silence now counts as no link. If a site is down, only the other's answer is needed.

**Second fix.** A node had only its own view, so it still took such a revocation over HTTP. Both it and the command missed a cut between the other site's own machines.
Each data node's answer to the announcement now names the nodes that it does not reach. The revocation is made only if some nodes that have answered all reach each other, and could serve.
The limit on one operator's revocations makes the same check. That is cautious, since a leader could also serve with voters that reach only it. A cut that begins during the check is a later fault.
`meridian evict` still has only one view, but an eviction that cannot work does not take effect.

**Tests.** `the_command_revokes_no_needed_node_while_the_other_site_cannot_reach_the_witness` and `the_command_counts_on_no_site_that_does_not_answer_it`, on real processes.
`a_node_revokes_no_needed_node_while_the_other_site_cannot_reach_the_witness` was expected to fail, and passes. `a_cut_between_two_other_nodes_counts_against_a_revocation` has the other cuts.

**Cost.** The command asks a site that it would depend on for its status. If the admin host cannot reach that site, the revocation needs `--force`.
A revocation that a node refuses only for the others' views has been announced, and so counts against others for ten seconds.
