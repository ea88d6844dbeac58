# security-893: One operator can replace a briefly absent machine for good

**Status:** Open. [An attempt](../experiments/one-operator/README.md) failed.

**Found by:** A model. [The manual](../../docs/security.md) warns of it.

**How it shows.** Under the two-person rule, one operator with the role `cluster` runs `machines replace` for a machine that is down for a moment. Its key is revoked, so it cannot return. The ledger goes on committing, but the next fault may stop it.

**Cause.** One operator may replace a dead machine, and a node cannot tell that from one which is about to return.

**The attempt** demanded a second operator for every replacement. That takes away what the manual promises, and two tests demand: that one operator can replace a dead machine.
A waiting time was not built. It would delay each true replacement as long, and the same operator may already revoke one running node's key.

**Test.** `one_operator_cannot_replace_a_machine_that_is_down_for_a_moment` is expected to fail.
