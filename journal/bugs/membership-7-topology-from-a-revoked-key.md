# membership-7: A node with an empty disk took its topology from a revoked key, and passed it on

**Status:** Fixed.

## How it showed
A thief with a1's revoked key listened at a1's address. b3 lost its disk, asked a1 first, and started on a forged topology, which the other nodes then adopted from b3.
A forged topology can retire every node.

## Cause
The request for the topology checked the certificate only against the node's own policy, which is empty on an empty disk. Every other connection asks third nodes first.

## Fix
This one asks them too. A node without a topology asks the nodes in its cluster file before those that the peer names. That second part was found by reading, and has no test of its own.

## Tests
`a_node_with_an_empty_disk_takes_no_topology_from_a_revoked_nodes_key` failed without the fix with "a2 has the thief's topology".

## Cost
A new machine does not finish starting until it reaches two nodes. It could make no link with fewer anyway.
