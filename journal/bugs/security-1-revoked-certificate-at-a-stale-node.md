# security-1: A revoked certificate still worked at a node that had missed the revocation

**Status:** Partly fixed. A revoked node's key can still deceive two or more nodes that were cut off together before the revocation,
or one node of its own site while that site holds the grant.

## How it showed
After `certs revoke` had succeeded, a member emptied its account through a node that had been frozen. An operator used a node that had been down to
revoke the honest operator.

## Cause
The certificate was checked only against the node's own policy. A paused node believed in its old leaders, and backups, the policy and the peer port
needed no peer at all. The command also counted on a majority, although three nodes can serve.

## Fix
- The policy travels on the links, ahead of the next message. A node drops a revoked caller's pending calls as soon as it knows.
- A node without a leader is *out of touch* (`server/src/contact.rs`). So is one that was paused for 2 s, which gives up its links. That keeps a stale
  leader from logging the thief's command. Such a node asks the others before it serves an operator or trusts a peer, and it gives up its only link.
- `certs revoke` fails if the nodes that did not answer may be serving. Otherwise it waits 4 s, until they are informed or out of touch.

A first version served a backup only after hearing from a majority. That failed `a_backup_survives_node_failures_and_an_interrupted_one_damages_nothing`,
which leaves two data nodes and the witness. Those three now suffice, and the command's rule for success is stricter to match.

Closing the remaining gap by the same means would make a site that is cut off drop its own links. That was not tried. The fix also assumes that a
node's monotonic clock runs while it is paused.

## Tests
These are in `meridian/tests/processes/revocation.rs`.

| Test | Without its part of the fix |
|---|---|
| `a_leader_that_slept_through_a_revocation_does_nothing_for_the_thief_and_shows_nothing` | The thief got 200 for a transfer, or for an amendment |
| `a_node_that_starts_alone_does_not_trust_a_revoked_nodes_key` | The node took the thief's policy |
| `a_node_that_is_cut_off_gives_up_its_link_to_a_revoked_nodes_key` | The same |
| `a_revocation_does_not_succeed_while_the_nodes_that_missed_it_serve` | The command exited with 0 |
| `known_issues::two_nodes_that_are_cut_off_together_give_up_their_links_to_a_revoked_nodes_key` | It is expected to fail |

The member's reproduction moves no money, and the operator's three cases leave the policy alone.

## Cost
`certs revoke` takes 4 s longer if a data node does not answer. It exits with 1 if two nodes of a site and the witness do not. Two nodes that reach no
third do not connect. A node without a leader needs one more round of handshakes for a link, and up to 400 ms if a majority is unreachable.
After a pause of 2 s a node always reconnects. A transfer's path is unchanged. Speed was not measured.

## Review
A second engineer read the peer port's code, and found three ways round the fix: membership-7, security-11 and security-12. The exception for two nodes that
serve under the grant is a further gap, which `known_issues::a_node_of_the_site_that_holds_the_grant_gives_up_its_only_link_to_a_revoked_nodes_key` shows.
Removing it would keep a site's last two machines from reading, or from replacing a machine, while the witness is down. By reading, `machines replace` and `remove`
count a revocation as done once one node has it, which docs/security.md now says. Honest labs were served through pauses, cuts, power losses and
rotations, also with only two machines and the witness.
