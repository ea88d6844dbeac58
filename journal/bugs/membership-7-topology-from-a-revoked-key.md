# membership-7: A node with an empty disk took its topology from a revoked key, and passed it on

**Status:** Partly fixed. A thief who also accuses the witness still succeeds, if the only data node that can be reached has missed the revocation.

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

## Review
A second engineer read that the survey of a node without a topology left out the witness, so that the thief and one node that knew of no revocation were enough.
With a2, a3 and b1 down and b2 out of date, `a_node_with_an_empty_disk_asks_the_witness_before_it_takes_a_topology` failed with "b3 has the thief's topology".
The survey now includes the witness, and the test passes.

**Still open:** the thief can answer that the witness is revoked, and give it a false address in the forged topology. The two accusations cancel out, and the second
survey, at the thief's addresses, hears only the thief and b2. `a_node_with_an_empty_disk_takes_no_topology_from_a_thief_who_accuses_the_witness` shows it, and is
expected to fail. By reading, a node that has a topology makes the same second survey, and the thief and b2 are also enough while the witness is down.
Asking at the node's own addresses in the second survey too may close the first case. That was not tried.
