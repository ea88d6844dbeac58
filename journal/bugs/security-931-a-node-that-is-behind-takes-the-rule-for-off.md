# security-931: A node that is behind takes the two-person rule for off

**Status:** Open. `4702c5b8` does the same.

**Found by:** A model acting as a tester found it for [a node that had restarted](security-911-a-restarted-node-took-the-rule-for-off.md), which is partly fixed. A fixing model read the same for one that keeps running. That was not shown on real processes.

**How it shows.** A node is cut off or paused during `approvals on`, or restarts just after it. Until it has caught up, one operator can revoke both others there.
The limits on revoking nodes and members, and on lowering rate limits, fall too.

**Cause.** Revocations must work while the ledger does not, so a node reads the rule from its own replicas, however far behind they are.

**Fix.** None was built. A node could believe "off" only after a read through the ledger. But in an outage it would then refuse the only operator of a ledger that has no such rule. The rule would have to travel with the policy.

**Test.** The script `node_that_is_behind_does_not_take_the_two_person_rule_for_off` is expected to fail.
