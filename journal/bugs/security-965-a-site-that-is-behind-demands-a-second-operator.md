# security-965: At a site that was catching up, a large revocation needs a second operator even without the rule

**Status:** Open. The fix of [security-911](security-911-a-restarted-node-took-the-rule-for-off.md) caused it, and it was in no release.

**Found by:** A model acting as a tester of that fix, on labs.

**How it showed.** The two-person rule had never been on. Site b had restarted and was catching up when site a was lost.
`certs revoke --force` of site a's nodes then asked for a second operator. So did revoking four members.

**Cause.** A node that has not caught up, and cannot read the ledger, assumes that the rule is on. Neither can change before the outage ends.

**Fix.** None was built. Such a node cannot know whether `approvals on` is among the entries that it lacks or has not replayed.
If it believed its replicas, one operator could again revoke all the others there. That is worse than this refusal, so the fix of security-911 stays.
The rule would have to travel with the policy, as for [security-931](security-931-a-node-that-is-behind-takes-the-rule-for-off.md).

**Way out.** `meridian certs issue --operator NAME` needs no node. Repeat the revocation with `--as NAME`, before you ask for any other. That worked for nodes. For members it failed in our one try, in which a later request had replaced the first.

**Test.** `without_the_rule_one_operator_revokes_at_a_site_that_was_catching_up` is expected to fail, and first takes the way out. It races the catch-up, so it is among the long tests, which CI leaves out.
