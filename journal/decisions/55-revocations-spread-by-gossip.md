# 55 Certificate revocations are a grow-only set that spreads by gossip

**Status:** Current.

- A revocation must reach every node without a quorum, including a node that returns with an old or empty disk.
- Revocations therefore form a grow-only set outside the Raft logs, which two nodes merge before their link carries anything else.
- A revoked caller gets 401 and not 403, because 403 would promise that its transfer moved no money.

## The problem
A stolen key was good for five years. A revocation has to reach every node, end open connections, outlast restarts, and bind a
node that was down or comes back with an old or empty disk.

## Options
We chose by reasoning, and built one.

| | For | Against |
|---|---|---|
| A CRL file that operators copy | the standard | an empty disk forgets it; nothing notices a missed machine; it needs the offline key |
| Short-lived certificates | no list | the authority must be online, and clocks decide who gets in |
| An entry in the ledger's log | one order, and durable for free | needs a quorum just when there may be none; the witness is sent no entries, and with many machines most hold no replica of that partition |
| **A set that only grows, merged between nodes** | no quorum and no order | a second thing to replicate |

The set is enough because a revocation is never undone. Rate limits ride along: of two, the later stamp wins.

The hard case is the node that has forgotten. Gossip on a timer would leave it a moment in which to serve the thief. So two nodes
swap their sets *before a link carries anything else*, and a node with no links can settle and read nothing. That costs one more round
trip for each new link. With the swap removed, the test's thief was served at once by all three nodes that had missed or lost it.

A node's own certificate needed no mechanism for reloading. Each handshake looks at the two files, and takes them if they have
changed, match, and are that node's. The Rust client does the same.

## What we got wrong
- **A revoked caller first got 403.** But 403 is `forbidden`, which is final, and says that nothing moved. A bank that is revoked between
  two attempts at one transfer would have believed it. It is now 401. The same thought found an older mistake: a body that came too
  slowly was `invalid`, which is final too. It is now `retry`.
- **We meant to refuse in the handshake.** Open connections need a watch in any case, and an alert tells a bank's model little. So the
  handshake passes, and every request gets the reason, while the connection still counts as a stranger's.

Revocations are not signed, so any node can make one. Signing would put the offline key in the way of an emergency, to guard against
a node that can already do worse. Session resumption is off, since it would carry a certificate past its rotation or expiry.
