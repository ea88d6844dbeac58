# 405: Every data node stores that a history was lost

**Status:** Current.

## Problem
The only sign of a loss was on the disk that the runbook has the operator empty ([replication-114](../bugs/replication-114-emptying-a-node-hides-the-transfers-that-it-held.md)),
or on a machine that the topology does not have ([replication-22](../bugs/replication-22-a-node-deleted-the-only-lost-commits.md)).

## Options
We argued about the first three, and built the last.

| Option | Verdict |
|---|---|
| Log it in partition 0 | Nothing commits while two histories wait for an operator, who then empties one |
| Store it when a node withdraws | Misses that case too, and includes nodes that are only too old to compare |
| Add a command that dismisses it | One more way to hide a loss. It is needed only for false reports, so we removed their causes instead |
| **Store it in the node's own state when a comparison proves it, and spread it in heartbeats** | Chosen. It needs no quorum, and a recovery already replaces that state |

The proofs are a log that contradicts another in a term or a sample that both know, and a topology that a leader lacks although it goes on to commit. The witness is neither told nor believed.

## Cost
Two histories now always end in a recovery, even if the one that is given up had settled nothing. So does a bit that flips in a fingerprint or a running hash, which have no check values.
