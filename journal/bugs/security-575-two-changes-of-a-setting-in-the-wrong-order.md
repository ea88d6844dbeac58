# security-575: The audit log can have two changes of one setting in the wrong order

**Status:** Open. No fix was tried.

**Found by:** `acts_while_the_ledger_cannot_commit_are_recorded_later_although_their_node_is_lost`, which failed once on a busy machine.

**Cause.** By reading. Both changes were made while the ledger could not commit. A node that was down learns only the second, and can record it before its peers have recorded the first.
Both entries arrive, and their `asked_at` has the right order.

**What to try.** Nodes could pass their waiting notes on with the policy.

**Tests.** `a_node_that_missed_a_change_has_its_note_before_that_of_its_undoing` is expected to fail. The process test now compares the entries in the order of `asked_at`.
