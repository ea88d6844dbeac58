# security-467: Nodes that have all missed a revocation vouch for the key to each other

**Status:** Open. The only fix would cost the failover.

**Found by:** The models that fixed security-1, membership-7 and security-22, which each left a part of it.

## How it shows
b2 and b3 are stopped, and a1's key is revoked with `--stopped b2,b3`. They start where they reach only each other and the thief, and accept it as a1.

## Why it stays
They have the disks and get the messages of a history in which nothing was revoked. There they must accept a1, or wait for more nodes. Waiting for a majority does not close it, since any number may
be named as stopped, and it would keep a site's last two machines and the witness from serving. Waiting for nodes that have had a leader would never end after a power loss.

An empty node has the same choice among peers that know no better. A revocation that only the witness has, without a data node's signature, cannot be enforced, or the witness's key could revoke anybody.

The defaults do not allow it: without `--stopped`, the revocation succeeds only once every node has saved it. Beyond that, a fix is a defence against a data node that lies, which is a feature.
Copying `policy` to such a node before it starts prevents it, and the command says so whenever `--stopped` was needed.

A member's revocation also assumes that a paused machine's monotonic clock runs. If it stands still, the node counts as in touch for up to half a second after it resumes. It still cannot commit or pass a read barrier
without hearing from a peer, which sends the policy first.

## Tests
`two_nodes_that_were_stopped_do_not_vouch_for_a_revoked_nodes_key_to_each_other` is expected to fail.
