# membership-6: A reverted node made every peer that had restarted since its snapshot exit, and stay down

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In the simulator, the other data nodes restarted after a snapshot of a2, as they do in an upgrade. a2 was then reverted with its memory, and was out of contact for a
while. On its first heartbeats, healthy nodes exited with `another process has taken this one's place`, after which systemd does not start them.

## Cause
The fix of replication-5 caused it. A process took it for proof of a successor if a peer addressed another incarnation. The reverted node addressed the predecessors.

## Fix
A heartbeat names an incarnation of its receiver that the sender has replaced, and a process exits only if that is its own. Claims have since replaced that: a process exits only
if a data node knows of a greater claim than its own (membership-5).

## Tests
`reverted_voter_does_not_stop_the_peers_that_have_restarted_since` failed without the fix with "a1 stops for no reason", or the same of another node.

## Cost
A heartbeat is up to 10 bytes longer. A process with two successors exits one round trip later.
