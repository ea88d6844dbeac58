# security-41: After a restart with a node down, the documented way out of false news of a replaced ledger was refused

**Status:** Fixed. The documents have two more ways out, which are tested. The product did not change.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
b3 was down, and its stolen key told the others that their ledger had been replaced. They were restarted. `meridian certs revoke --node b3 --force`, which was the only documented way out, was then refused by every node.
Before the second fix of [security-29](security-29-an-empty-witness-confirms-a-stale-site.md) it succeeded.

## Cause
A node that has such news drops its links, so it gets no leader after a restart, and confirms the policy only if every node answers. The runbook said to end the wait first, but this wait ends only by the revocation.
`meridian recover` refuses such nodes too.

## Fix
The operator starts the missing node, with any disk, and revokes the key. If it cannot be started, the operator shuts the thief out with the firewalls, deletes the news, and revokes the key once the ledger serves.
We did not exempt such nodes from the rule. Their disks can be earlier copies like any others, and whoever has a node's key could then switch the rule off.

## Tests
`false_news_that_has_outlasted_a_restart_is_revoked_once_every_node_runs` and `false_news_that_has_outlasted_a_restart_is_deleted_if_a_node_cannot_be_started` show the refusal, and follow the two ways on processes.
As only the documents changed, they pass without the fix too.

## Cost
In that state the way out has more steps.

## Review
A second model tried two more cases on real processes, once each, and both ended with a payment. In the first, b3 was started on its own disk, and not on an empty one. In the second, a3 was down too while the news was deleted
and the key revoked, and it then returned with the false news still on its disk. It became ready, and no node believed the news. Those two runs were not kept as tests.
By reading, such a node spreads the news again if it returns before the revocation, and the operator then has to begin again. The firewalls were not tried.
