# security-931: A node that is behind takes the two-person rule for off

**Status:** Fixed. `4702c5b8` and `aa855f65` have it.

**Found by:** A model acting as a tester found it for [a node that had restarted](security-911-a-restarted-node-took-the-rule-for-off.md), which is partly fixed. A fixing model read the same for one that keeps running. That was not shown on real processes.

**How it shows.** A node is cut off or paused during `approvals on`, or restarts just after it. Until it has caught up, one operator can revoke both others there.
The limits on revoking nodes and members, and on lowering rate limits, fall too.

**Cause.** Revocations must work while the ledger does not, so a node reads the rule from its own replicas, however far behind they are.

**Fix.** [Decision 1591](../decisions/1591-the-rule-travels-in-the-policy.md): the rule travels in the policy, which a node has before it acts for an operator.

**Test.** `a_node_that_was_cut_off_when_the_rule_was_turned_on_demands_a_second_operator`, on real processes. It takes the place of the script
`node_that_is_behind_does_not_take_the_two_person_rule_for_off`, which asked the core a question that no node asks any more. The simulator has no policy.

**Cost.** `approvals on` and `off` wait 4 s while a data node does not answer.
