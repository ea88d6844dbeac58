# clients-1652: The Rust client cannot read a reason for a decline that is newer than itself

**Status:** Fixed. A client of release 8 must still be updated first, as the changelog says.

**Found by:** A model that ran release 8's `meridian` against a newer ledger ([the report](../reports/1653-a-review-of-the-tests-and-the-manual.md)).

**How it shows.** After `members stop-debits 7`, that member's `transfer` repeated until its timeout, and said that the outcome was unknown, because "the node sent a reply that this version cannot read".
Its `declines` then got no page at all. No answer was wrong. The old `audit` gave nothing in 8 s either.

**Cause.** The Rust client decodes into the ledger's own `DeclineReason`, which has no case for an unknown number. The Java and Python clients have `OTHER`.
The same held for every other enumeration, and the audit entry of a switch to new rules lost its whole page.
An unknown reason for `forbidden` passed for one that can never change, against `proto/finality.txt`.

**Fix.** Reasons, statuses, effects, events, steps, acts, modes and refusals each have a variant `Other`. No stored byte decodes to one, so a node still refuses a later release's data.
A refusal with an unknown reason ends the call, and counts as one that may change. `unknown_call` and `unknown_action` still go to another node.
A seal refuses an entry or a posting that it cannot read whole, since its hash would differ. The ISO 20022 gateway gives `MS03` for a new reason, and logs and leaves out a new event.

Types of the client's own were the alternative. They would keep `Other` out of the ledger's matches, but break every program that names `model`'s types.

**What stays unreadable.** A reply of a new kind, and a step whose result is of a new kind, are unknown outcomes: they say nothing that this client could trust.
The policy, the certificates and a verification's evidence are for admin hosts, which are upgraded first.

**Tests.** Six of the seven in `clients/rust/tests/client/later_release.rs` failed with the old decoders. `nothing_is_sealed_that_this_release_cannot_read_whole` guards the seals.

**Cost.** A Rust program that matches one of these enums without `_` needs one more arm.
