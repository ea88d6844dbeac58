# 1591: The two-person rule travels in the policy, with the epoch at which a replica showed it

**Status:** In use.

Revocations must work without a quorum, so they cannot ask the ledger whether the rule is on.
Each node puts what its replicas show into the policy, if that differs from the policy and has a later epoch.
Without such a word for its ledger, a node asks the ledger, and failing that takes the rule for on.

## The problem

A node read the rule from its own replicas, which may be far behind: [security-931](../bugs/security-931-a-node-that-is-behind-takes-the-rule-for-off.md) and
[911](../bugs/security-911-a-restarted-node-took-the-rule-for-off.md). Distrusting them refused a ledger's only operator in an outage: [965](../bugs/security-965-a-site-that-is-behind-demands-a-second-operator.md).

## The options

Nothing here was timed.

| Option | Verdict |
|---|---|
| Believe "off" only after a read through the ledger | No read succeeds in an outage, which is 965 for every node |
| The command writes the policy too, and the last writer wins | A switch over HTTP or gRPC would be missed, a killed command would leave the two apart, and clocks would decide |
| Write "on" before the switch is logged | A switch that never commits must be undone, and a replica's "off" of the next epoch would undo a true one |
| **Replicas publish it, and the latest epoch wins** | Chosen. It needs no clock and no change to the log, and a wrong word is corrected by the next epoch |

A node acts for an operator only while it would know of every revocation. The rule is in the same policy, so it has the same guarantee,
and the witness passes it on under a data node's signature.

## Limits

- The policy follows the commit. A node that is cut off at that moment may act on the old word until it is out of touch. The command waits those 4 s if a data node does not show the new word. A call over HTTP or gRPC does not.
- Nodes save the word in the background. If all lose power between the commit and that write, the old word holds until a replica has replayed the switch.
- A recovered ledger begins without a word. A replica may say "off" only after its first catch-up, which can come amid a replay. A rule that the recovery turns back on counts once that replay has ended.
