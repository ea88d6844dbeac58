# membership-3: After a hardware refresh, a node that lost its disk never joined again

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
The node kept asking the machines in its own cluster file for the topology. All of them had been replaced.

## Cause
Its peer port opened only once it had a topology, so the peers that dialled it were refused. An initial node started on the first topology instead, but nobody
dials the lowest node ID, and a topology in an introduction never reached the node.

## Fix
A node without a topology opens its peer port before it asks, and takes one from any data node that dials it. A node that has one adopts a later one from a data
node's introduction. A node that lacks any link dials its peers in turn, once a second.

## Tests
`a_node_with_an_empty_disk_joins_although_its_file_names_none_of_its_peers` covers both kinds of node, and timed out on the earlier program.
In the reproduction, both b1 and the initial a1 joined.

## Cost
One more handshake a second at each node while any peer is down. An initial node may wait a second for each machine in the cluster before it is dialled.

## Review
By reading, `Input::Topology` gives a data node's key no power that a heartbeat did not, and gives the witness's none. A node that asks for the topology
itself believed a revoked key: see membership-7.
