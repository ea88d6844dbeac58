# security-465: A client believes a node whose key has been revoked

**Status:** Open. No fix was built.

**Found by:** A model that listed what the manual admits.

## How it shows
A thief of a node's key who controls a member's network can answer `settled` until the certificate expires.

## Why it stays
Clients could fetch the revoked numbers from the other nodes. But this thief controls the network, and so lets the client reach no other node. The client then sees what it would if the key
were not revoked and only that node were reachable, where it must go on. A list would help only a running client that had fetched it before the attack, and never curl or a generated client.

Only a proof of freshness that one node cannot make would close it: certificates that last hours, which need the authority's key online, or answers signed by a quorum. Each is a new design.
[Decision 149](../decisions/149-node-certificates-last-a-year.md) shortened the lifetime instead.

A fetched list would also let one false node tell a client that all the others are revoked. So the fix is a defence against a data node that lies, which is a feature that the design lacks.
No promise covers this: [the manual](../../docs/security.md#what-is-not-defended) lists it as not defended.

## Tests
`a_client_believes_no_node_whose_key_is_revoked` is expected to fail. It shows the easier case, in which the client can reach nodes that know.
