# security-10: A node whose certificate had expired kept its links to its peers

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
Seven seconds after the witness's certificate expired, `meridian status` still showed it as up. docs/security.md says that connections close at expiry.

## Cause
The watch on each peer connection (`Gossip::admit`) waited only for a revocation.

## Fix
It also waits for the expiry, and then shuts the socket down. That covers links and state transfers, in both directions.

## Tests
`revocation::a_link_ends_when_the_peers_certificate_expires` opens a link with a certificate that has seconds to live, and keeps it busy.
Without the fix the link was still open after 60 s. The reproduction now prints `the witness is up: False`.

## Cost
A cluster's first certificates expire together. One that ignores the alert now stops at that second, and not at its next broken link. Speed was not measured.

## Review
A second model read every path that keeps a peer's connection, and found the watch on each. The test passes. The time left is computed once, so
a wall clock that is set forward later does not shorten it.
