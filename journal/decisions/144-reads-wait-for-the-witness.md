# 144: Every call to a site that serves alone waits for a round trip outside it

## Problem
A site that a recovery had given up [answered stale reads](../bugs/replication-63-a-given-up-site-answers-stale-reads.md), in 3 of 3 labs. A recovery always converts the witness,
so the witness's silence is the only sign that such a site gets.

## Options
| Option | Stale answers | Cost while a site serves alone |
|---|---|---|
| Refuse reads once the failure detector has lost the witness | For 130 ms of the node's running time. A site that was frozen during the recovery gives them when it wakes | None |
| Reads with a barrier wait for the ping | Feeds still show postings that the recovery has dropped, and say that there are no more | A round trip for most reads |
| **Every call waits for the ping** | None | A round trip for every read: by calculation 10 to 11 ms, with the witness 5 ms away |

Only the last was built.

## Choice
No promise may rest on a timeout. One rule for all calls is also less code: `Task::writes` is gone. Reads share the transfers' pings, so a node still sends at most one a millisecond.
Nothing changes while both sites serve.

## What remains
If a recovery gives up a running site together with a running witness, those go on serving. One machine of the other site was enough too, [at first](../bugs/replication-113-a-given-up-machine-vouched-for-a-given-up-site.md).
