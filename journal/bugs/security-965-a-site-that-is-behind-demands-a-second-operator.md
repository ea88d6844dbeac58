# security-965: At a site that was catching up, a large revocation needs a second operator even without the rule

**Status:** Fixed. The first fix of [security-911](security-911-a-restarted-node-took-the-rule-for-off.md) caused it.

**Found by:** A model acting as a tester of that fix, on labs.

**How it showed.** The two-person rule had never been on. Site b had restarted and was catching up when site a was lost.
`certs revoke --force` of site a's nodes then asked for a second operator. So did revoking four members.

**Cause.** A node that has not caught up, and cannot read the ledger, assumes that the rule is on. Neither can change before the outage ends.

**Fix.** [Decision 1591](../decisions/1591-the-rule-travels-in-the-policy.md): the policy also keeps the proof that the rule is off, on each node's disk.

**Test.** `without_the_rule_one_operator_revokes_at_a_site_that_was_catching_up`, on real processes. It races the catch-up, so it runs only with `--ignored`.
Waiting until site b was in touch, in place of its 4 s, timed out in one of two runs on the thin link.
