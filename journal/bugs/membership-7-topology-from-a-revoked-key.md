# membership-7: A node with an empty disk took its topology from a revoked key, and passed it on

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
A thief with a1's revoked key listened at a1's address. b3 lost its disk, asked a1 first, and started on a forged topology, which the other nodes then adopted from b3.
A forged topology can retire every node.

## Cause
The request for the topology checked the certificate only against the node's own policy, which is empty on an empty disk.

## Fix
The request asks third nodes first, as every other connection does. That alone left the thief three ways to be confirmed by one node that knew no better. It could
wait until the witness was down, or say that the witness was revoked and give it a false address, or use another empty node.

- A data node with an empty disk needs the word of the witness or of a majority. Other nodes make do with any third, because three nodes can serve, but an empty one cannot be among those three.
- A node with an empty disk vouches for nobody until it has learned the policy. If every node answers, that is enough, since nobody knows better.
- A survey that is not enough merges no policy. A first version kept b3 from the thief's topology, and still took the thief's policy.
- When a node asks at the addresses that a peer gives, it asks at its own too. This has no test of its own.
- Since security-1, a node can have missed the revocation only if the operator named it as stopped, or if its disk has gone back.

A thief with two such nodes, or with further keys, still deceives an empty node that reaches nobody else. docs/security.md gives the argument. The way out is to copy
`policy` to the node first, so a data directory with only that file now counts as empty.

## Tests
Each of these failed without its part of the fix, because b3 took the thief's topology.

- `a_node_with_an_empty_disk_takes_no_topology_from_a_revoked_nodes_key`
- `a_node_with_an_empty_disk_asks_the_witness_before_it_takes_a_topology`
- `a_node_with_an_empty_disk_takes_no_topology_from_a_thief_who_accuses_the_witness`
- `a_node_with_an_empty_disk_waits_while_the_witness_is_down_or_has_an_empty_disk_too`, in each of its two halves
- `two_nodes_with_empty_disks_do_not_vouch_for_a_revoked_nodes_key_to_each_other`, in which b3 took the thief's policy

A unit test in `contact.rs` lists whose word is enough.

## Cost
A data node with an empty disk waits until it reaches three other nodes, or the witness and one. So a site's last two machines need the witness, or a new one, before they can
get a third. A thief who accuses the witness can keep such a node waiting until a second informed node answers. While a node is down and all the rest but one are empty, none of them
connect, and the status says so (membership-15). Speed was not measured.

## Review
A second model found security-21 and membership-15, and ran both. On processes, a first start without one node, a power loss with one empty disk, and empty machines after
a recovery all worked. The test of the accusing thief accepted a wait without end, and now also demands that b3 starts once a second informed node answers.
