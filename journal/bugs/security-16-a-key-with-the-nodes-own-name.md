# security-16: A node took a topology from a key with its own name

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
Found by reading, and then run. A connection to a1 with a1's key offered a topology of version 1000, and a1 adopted it. The key of a replaced machine has its successor's name,
and the successor starts without knowing that the key is revoked.

## Cause
The node took note of a later topology, and of news of a later ledger, before it checked that the other end was one of its peers.

## Fix
The peer port closes such a connection straight after TLS. That also lets the revocation of a node's key succeed while that node is down.

## Tests
`revocation::a_node_takes_nothing_from_a_key_with_its_own_name`. Without the fix a1 reported version 1000.

## Cost
None.

## Review
A second model read both directions: a node also never dials or surveys its own name. Nothing was found.
