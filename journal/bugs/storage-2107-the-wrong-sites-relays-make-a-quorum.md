# storage-2107: The other site's relays make a quorum while one site serves alone

**Status:** Fixed.

**Found by:** A model that tested the first version of the relays' quorums on real processes. No release had it.

**How it showed.** Site a served alone and its relays stalled. Site b's denied a pacs.008, so the inbox passed it for good. With a's relays down, payments settled with copies only in site b.

**Cause.** Any half of the relays counted while the ledger showed a grant.

**Fix.** A relay says its `--site`, and only the relays of the site that holds the grant count as a half.

**Tests.** The two tests of quorums in `gateway/relays/tests.rs`.

**Cost.** Each relay needs `--site`. Without it, payments stop while its site serves alone.
