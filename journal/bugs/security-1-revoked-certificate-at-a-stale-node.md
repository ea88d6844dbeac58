# security-1: A revoked certificate still worked at a node that had missed the revocation

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
After `certs revoke` had succeeded, a member emptied its account through a node that had been frozen. An operator used a node that had been down to
revoke the honest operator. After a first fix, a revoked node's key still gave a false policy to two nodes that were cut off together, and to one node
of the site that held the grant.

## Cause
The certificate was checked only against the node's own policy. A paused node believed in its old leaders, and backups, the policy and the peer port
needed no peer at all. The command also counted on a majority, although three nodes can serve.

## Fix
- The policy travels on the links, ahead of the next message. A node drops a revoked caller's pending calls as soon as it knows.
- A node without a leader is *out of touch* (`server/src/contact.rs`). So is one that was paused for 2 s, which gives up its links. Such a node asks the
  others before it serves an operator or trusts a peer.
- For a member or an operator, `certs revoke` fails if the nodes that did not answer may be serving. Otherwise it waits 4 s, until they are informed or
  out of touch. This assumes that a node's monotonic clock runs while it is paused. No time is involved if every data node answers.
- For a node's key, it succeeds only once every other node has saved it, or is named with `--stopped` (`meridian/src/revocation.rs`).

The first fix used the timed rule for nodes' keys too: a node gave up its only link after a second, and asked again about a connection after 500 ms. That cannot
be completed. A thief and two nodes that are cut off look just like the last three nodes that serve, and the thief can answer as a leader would. Both timers are deleted.

A node that was stopped, or whose disk is older than the revocation, can only ask the others. docs/security.md says what that leaves, and how to prevent it.

## Tests
These are in `meridian/tests/processes/revocation.rs`.

| Test | Without its part of the fix |
|---|---|
| `a_leader_that_slept_through_a_revocation_does_nothing_for_the_thief_and_shows_nothing` | The thief got 200 for a transfer, or for an amendment |
| `a_node_that_starts_alone_does_not_trust_a_revoked_nodes_key` | The node took the thief's policy |
| `a_revocation_does_not_succeed_while_the_nodes_that_missed_it_serve` | The command exited with 0 |
| `revoking_a_nodes_key_waits_for_a_node_that_is_cut_off` | The same |
| `revoking_a_nodes_key_waits_for_two_nodes_that_are_cut_off_together` | The same |
| `revoking_a_nodes_key_waits_for_a_node_that_is_cut_off_in_the_site_that_holds_the_grant` | The same |

The last three demand that the command fails during the cut, and that the thief's link is useless once it has succeeded. They no longer need several tries.
The member's reproduction moves no money, and the operator's cases leave the policy alone.

## Cost
Revoking a node's key cannot succeed while another node is paused or cut off, although it is in force at the rest. A node that is down must be named. Revoking a member takes 4 s longer
if a data node does not answer, and fails if two nodes of a site and the witness do not. A failing command tries for 20 s. Two nodes that reach no third do not connect. A node without a
leader needs one more round of handshakes for a link, and up to 400 ms if a majority is unreachable. After a pause of 2 s a node always reconnects. Speed was not measured.

## Review
A second model found three ways round the first fix: membership-7, security-11 and security-12. Writing the stricter rule showed security-16, security-17 and security-18.
A third read the stricter rule and the 4 s rule for members, and ran the former, which showed security-20. The changed tests of a cut no longer protect a node while the
command is still failing, which was never promised, and are as strict about a command that has succeeded.
