# security-912: A revocation relied on a site that could not reach the witness

**Status:** Partly fixed. `meridian certs revoke` refuses, and `POST /v1/policy` does not.

**Found by:** A model acting as a tester, on labs.

**How it showed.** Site b was cut from the witness. `certs revoke --node a1 --node a2` was carried out without `--force`, and the ledger stopped until the link was mended.

**Cause.** The check asks whether site b could serve alone, but reads one node's view. In site a's, the witness and all of site b are up.

**Fix.** The command also reads each site's own views. If no node of a site sees the witness, it counts neither on that site alone nor on the witness's vote for both.
At first a site that gave no answer passed this check, as a reviewing model saw. Silence now counts as no link. If a site is down, only the other's answer is needed.

**What remains.** A node has only its own view, so it still takes such a revocation over HTTP. The command misses a cut between the other site's own machines. By reading, it also counts on a link to the witness that only the revoked node has.
`meridian evict` has the same gap, but an eviction that cannot work does not take effect.

**Tests.** `the_command_revokes_no_needed_node_while_the_other_site_cannot_reach_the_witness` and `the_command_counts_on_no_site_that_does_not_answer_it`, on real processes.
`a_node_revokes_no_needed_node_while_the_other_site_cannot_reach_the_witness` is expected to fail. A busy node can refuse for another reason, so it is among the long tests, which CI leaves out.

**Cost.** The command asks a site that it would depend on for its status. If the admin host cannot reach that site, the revocation needs `--force`.
