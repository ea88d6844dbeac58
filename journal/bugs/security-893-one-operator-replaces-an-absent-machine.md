# security-893: One operator can replace a briefly absent machine for good

**Status:** Fixed. `aa855f65` has it.

**Found by:** A model. [The manual](../../docs/security.md) warns of it.

**How it shows.** Under the two-person rule, one operator with the role `cluster` runs `machines replace` for a machine that is down for a moment. Its key is revoked, so it cannot return. The ledger goes on committing, but the next fault may stop it.

**Cause.** One operator may replace a dead machine, and a node cannot tell that from one which is about to return.

**Fix.** Under the rule, a replacement is refused until another operator has asked for the very same one within an hour. The manual no longer promises that one operator can replace a dead machine.
The request is kept in the policy, since the two commands may reach different nodes, and the ledger may be waiting for this very replacement. Each certificate has one place there, so no flood displaces another's request, and that of a revoked key does not count.

A waiting time was not built: it would delay each true replacement as long. A removal still takes one operator, since it first moves the replicas to machines that run.

**Tests.** `one_operator_cannot_replace_a_machine_that_is_down_for_a_moment`, on real processes. Two tests that had one operator replace a machine under the rule now have a second ask first.

**Cost.** A dead machine waits for a second operator.
