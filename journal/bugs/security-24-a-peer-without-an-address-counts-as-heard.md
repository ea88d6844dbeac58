# security-24: A node counted peers for which it had no address as heard, and acted for a revoked operator

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
b3 was down while b2 and the witness were replaced and an operator was revoked. It then started with the new cluster file, cut off from all other nodes.
It showed the revoked operator the policy, and took a rate limit from them, which spread to every node once the cut had healed.

## Cause
A node that is out of touch exchanges policies with the nodes of the topology on its disk. The addresses of the initial machines are only in the cluster file, and a
newer file lacks those that have gone. An exchange without an address succeeded at once, as the one with the node itself does. b3 had so "heard" the witness and two nodes of its site.

The survey about a peer's certificate left such nodes out too. If none was left, it had heard all of them, and trusted any key.

## Fix
A node without an address counts as silent, in both places.

## Tests
`revocation::a_node_does_not_count_the_peers_for_which_it_has_no_address_as_heard`. Without the fix, a node that ran alone answered 200, and trusted an unconfirmed key.

## Cost
A node whose peers have all been replaced needs the addresses in a peer's topology, and a third node, before it trusts that peer. No format changes.

## Review
A second model read `ask_about` together with the fix of security-22, and found no conflict. The same reading led to [security-30](security-30-a-slow-witness-exhausts-threads.md).
