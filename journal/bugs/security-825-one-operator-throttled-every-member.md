# security-825: One operator could hold every member to one call a second

**Status:** Fixed under the two-person rule.

**Found by:** The model that wrote [decision 720](../decisions/720-one-operator-revokes-only-a-spare-node.md), which left it.

## How it showed
`meridian limits set default --transfers 1 --reads 1` succeeded with one key. The ledger was then as good as stopped, until another operator undid it.

## Cause
The two-person rule did not cover rate limits.

## Fix
One operator can raise any limit, and keep three members at lower ones at a time. For more, or for a lower default, a second must ask for the same limit within an hour. Such a request counts once.

| Option | Result |
|---|---|
| A floor under every limit | It would also protect a member that floods the nodes |
| Every lower limit needs two operators | A flood at night would last until the second is awake |
| Three members for all operators together | A thief could use them up, and so protect a flooder |
| Three for each operator, announced first like a revocation | Each side of a cut would grant three |
| **Three for each operator, counted whenever the policy is read** | Built |

A limit that was lowered alone bears the one before it, as `lowered_from`. If nodes took more than three at the same moment, the earlier limits stay in force for all but three members ([security-860](security-860-a-new-default-undid-a-members-limit.md) says which).
`meridian limits show` has what is in force. Limits from before the rule or this release count as agreed.

## Tests
`one_operator_can_slow_a_few_members_at_once_and_not_all` and `a_second_operator_confirms_a_limit_once_and_that_uses_up_no_allowance` run real processes, and failed without the fix.
`one_operator_slows_no_more_members_by_asking_every_node_at_once` covers the merge.

## Cost
A lower default, or a fourth member's lower limit, needs a second operator. A node of an earlier release takes any limit, so the rule holds only once all are upgraded.
