# security-763: One operator can still revoke nodes that the ledger cannot spare

**Status:** Open. No fix was tried, and there is no test yet.

**Found by:** A model acting as a tester of [decision 720](../decisions/720-one-operator-revokes-only-a-spare-node.md), on labs.

- Amid a rotation, a node that is cut off takes the revocation of six new certificates, because it knows only the old ones.
- A machine that once replaced another passes for its predecessor while it restarts, so its certificate can be revoked without any check.
- A replaced machine's old key keeps one operator from revoking the witness.
- `evict --undo` waits for the view of a node that is cut off or revoked, and then reports an outage.
