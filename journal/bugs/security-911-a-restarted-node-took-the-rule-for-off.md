# security-911: A node that had just restarted took the two-person rule for off

**Status:** Fixed. `4702c5b8` has it, and `aa855f65` a part.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** After `approvals on`, b3 was restarted. One operator repeated a request to revoke both others there, and got 200 as soon as b3 answered.

**Cause.** A node reads the rule from its own replicas. It acts for operators once it hears a leader, while those still replay or catch up, and may show a time before the switch.

**The first fix.** Until its replicas have caught up once (`server/src/first_catch_up.rs`), a node asks the ledger, as one without a replica does. With no answer within 500 ms, it assumes that the rule is on.
After that it believes its replicas again, so that with the rule off one operator can still revoke keys in an outage.

**What remained.** A replica counts as caught up without the last moment's entries, so the test waits 2 s. A quicker restart is part of [security-931](security-931-a-node-that-is-behind-takes-the-rule-for-off.md).

After all nodes have restarted, one can also count as caught up amid its replay. A testing model showed that on 3 of 3 clusters with one partition, and 150,000 transfers before the switch.
By reading, a new leader measures the replicas against its commit index, which is then far behind the end of its log.
No fix was built. A node could wait until it has executed an entry of the present term, which the core does not yet report, or until a read through the ledger has succeeded.

**The second fix** closes both. [Decision 1591](../decisions/1591-the-rule-travels-in-the-policy.md): the policy has the rule with its epoch, so what a replay shows of the past no longer counts.

**Tests.** `a_node_that_was_down_when_the_rule_was_turned_on_demands_a_second_operator_as_it_starts`, which no longer waits 2 s, and
`nodes_demand_a_second_operator_as_they_start_after_a_power_loss`, on real processes. The second takes a minute, so it runs only with `--ignored`.
