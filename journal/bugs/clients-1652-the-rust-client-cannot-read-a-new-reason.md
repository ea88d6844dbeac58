# clients-1652: The Rust client cannot read a reason for a decline that is newer than itself

**Status:** Open. The changelog says to update such clients first.

**Found by:** A model that ran release 8's `meridian` against a newer ledger ([the report](../reports/1653-a-review-of-the-tests-and-the-manual.md)).

**How it shows.** After `members stop-debits 7`, that member's `transfer` repeated until its timeout, and said that the outcome was unknown, because "the node sent a reply that this version cannot read".
Its `declines` then got no page at all. No answer was wrong. The old `audit` gave nothing in 8 s either.

**Cause.** The Rust client decodes into the ledger's own `DeclineReason`, which has no case for an unknown number. The Java and Python clients have `OTHER`.
Today's Rust client is the same, so the next new reason will do this again, also in an upgrade without a stop.
