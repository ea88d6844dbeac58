# 720 One operator revokes only a node that the ledger can spare

## Problem
[Decision 593](593-one-operator-revokes-only-a-few.md) counted nodes. The same key could first make the ledger need the node that it then revoked ([security-635](../bugs/security-635-gaps-in-the-limit-on-revocations.md)).

## What one operator can do

| Act | Why it stops nothing by itself |
|---|---|
| Drain | A drained node works again where no other can |
| Evict | The witness gives the grant only to a site that works alone. But from then on the ledger needs that site and the witness |
| Remove a machine | A replica moves only while its site keeps two others |
| Replace a machine | It must be down already, and its partitions must serve without it |
| Add a machine | It gets no replica until it runs |
| Set limits | The lowest is one call a second at each node, and any operator can lift it |
| Revoke a node | It can: the node is gone at once, and for good |

So only a revocation needs a guard, and it must allow for an eviction.

## Options
Only the last was built.

| Option | Result |
|---|---|
| An eviction needs two operators | It is the answer to a slow site at night, and the witness evicts by itself too |
| Count the witness as the one node | A lone site needs the witness, whatever else is revoked |
| A daily allowance of nodes | One operator could not end the yearly rotation |
| **One node, if the ledger can serve without it, now and after the eviction in the policy** | Chosen |

The node that is asked announces the revocation to all the others, and counts each that does not answer as gone. So it needs no memory of earlier revocations, which a restart would take.
An eviction counts announced nodes as down, and checks that under the policy's lock. Of two such requests at different nodes, one therefore sees the other.

A node that is in doubt about whom a revocation hits asks for a second operator ([security-763](../bugs/security-763-gaps-in-the-rule-of-the-spare-node.md)).

A false witness can now make its own revocation need two operators, by giving a site the grant. Decision 593 had avoided that. But nodes cannot tell that grant from one that a thief of an operator's key has brought about.

On 60 labs, one key sent 10 rounds of up to four random acts at once, to random nodes. Each lab served afterwards.

Machines that were added and never ran made `certs revoke` exit with 1 ([security-826](../bugs/security-826-machines-that-never-ran-held-up-a-revocation.md)).
One nuisance remains: a node's certificate can be revoked before it is installed, which the end of that rotation reports.

Limits were left alone at first, which was wrong: one call a second is as good as a stop ([security-825](../bugs/security-825-one-operator-throttled-every-member.md)).
