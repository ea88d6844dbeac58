# security-893: One operator can replace a briefly absent machine for good

**Status:** Open. No fix was tried.

**Found by:** A model. [The manual](../../docs/security.md) warns of it.

**How it shows.** Under the two-person rule, one operator with the role `cluster` runs `machines replace` for a machine that is down for a moment. Its key is revoked, so it cannot return. The ledger goes on committing, but the next fault may stop it.

**Cause.** One operator may replace a dead machine, and a node cannot tell that from one which is about to return.

**Test.** None is expected to fail. `one_operator_can_replace_dead_machines_and_a_replacement_that_never_ran` replaces machines as soon as they are seen to be down.
