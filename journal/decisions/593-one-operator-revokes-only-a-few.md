# 593 One operator revokes only a few keys

## Problem
One stolen key could revoke every other ([security-464](../bugs/security-464-one-operator-revokes-the-others.md)). Yet one honest operator must be able to revoke a stolen key at once, whatever its thief sends.

## Options
Only the last was built.

| Option | Result |
|---|---|
| Every revocation is a grave act | The thief could cancel the proposal, or fill the list. It also needs a ledger that commits |
| Every revocation needs a second operator's request | With two operators, the stolen key would have to agree |
| A second operator confirms only `force` | The same key could still revoke every member and operator |
| A daily allowance, which each node counts | Six requests at once take six allowances |
| **That allowance, announced to a majority first, and a second operator's request for more** | Chosen |

The announcements are those that already keep two revocations of nodes apart, so the protocol is the same. Each bears its operator's mark, or a thief could use up an honest operator's allowance.
A node that hears from no majority goes on after 1.5 s, since a stolen key must be refused there too. So during a cut, each side that still takes amendments grants an allowance.

A revocation is now stamped by the node's clock. With the caller's `at_ms`, a thief could have dated each a day back.

A node that has executed nothing, or has no replica, does not know whether the rule is on, and assumes that it is. The commands ask every node.

At first a node that was down did not count. A test then failed on a starved machine: a node that had just been revoked saw its peers as down, and accepted a second revocation.
Now only a name that is down and was given to a new machine at some time is left out, so that several dead machines can be replaced in a row.

## Why three members
A lost machine seldom has more banks' keys, and three banks can be given new ones in an hour. It is a guess.
