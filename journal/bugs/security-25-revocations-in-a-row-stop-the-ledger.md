# security-25: Revocations that followed each other closely stopped the ledger without `force`

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
Four `POST /v1/policy` in a row, from a shell loop, each revoked one voter. All got 200, and the ledger stopped. This is a gap in the fix of
[security-5](security-5-revoking-nodes-stops-the-ledger.md).

## Cause
The check goes by the status, in which a node that has just been shut out is still up for 130 ms. Two requests could also both pass it before either took effect.

## Fix
A node remembers the certificate of each peer's latest link. The check counts a peer as gone if that certificate is revoked. Requests that would shut a node out take turns.

Requests that reached two different nodes at once still both passed. We had thought that only a consensus could prevent that. Now a node first announces the revocation to a set of nodes that could serve,
and counts the announcements that they know of ([decision 416](../decisions/416-revocations-of-nodes-are-announced.md)).

## Tests
`certificates::revocations_that_would_stop_the_ledger_between_them_need_force` revokes the five voters at once. Without the fix, all five requests got 200.
`certificates::revocations_at_different_nodes_that_would_stop_the_ledger_between_them_need_force` got 200 twice without the announcements. It now runs on real processes, since scripted nodes have no peers.

## Cost
Just after `--superseded`, a node counts as gone until it has reconnected. Revoking a node without `force` takes one more round of handshakes. Two that collide may both be refused for ten seconds.

## Review
A second model read the fix for rotations and replacements that it might refuse, and found none. They added the test of two nodes, and found [security-32](security-32-a-node-that-catches-up-counts-as-a-voter.md).

A later reviewing model read the one earlier test in `certificates.rs` that changed. `a_revocation_that_would_stop_the_ledger_needs_force` now also clears `catch_up` in the status that it makes up, and has lost no assertion.
