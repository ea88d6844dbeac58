# security-575: The audit log can have two changes of one setting in the wrong order

**Status:** Fixed, unless over 32 settings are replaced before the ledger records them.

**Found by:** `acts_while_the_ledger_cannot_commit_are_recorded_later_although_their_node_is_lost`, which failed once on a busy machine.

**Cause.** By reading. Both changes were made while the ledger could not commit. A node that was down learns only the second, and can record it before its peers have recorded the first.
Both entries arrive, and their `asked_at` has the right order.

**Fix.** The policy keeps the last 32 settings that were replaced, so a node that learns the second change learns the first too ([decision 721](../decisions/721-the-policy-carries-recent-acts.md)).

**Tests.** `a_node_that_missed_a_change_has_its_note_before_that_of_its_undoing` was expected to fail, and passes. The process test no longer sorts the entries.

**What remains.** `a_node_that_missed_forty_changes_of_a_limit_has_the_note_of_the_first` is expected to fail. Every entry still arrives, with the right `asked_at`.
Refusing the 33rd change was not built: with 32 changes, one operator could then keep another from undoing a drain or a limit throughout an outage.

**Cost.** The policy grows by about 6 KB (calculated). A node of the release before passes none of it on.

**Numbering the settings** was studied, and not built. A number shows a node that it has missed a change, but does not give it that change. It then has three choices:

- Wait for the nodes that have it. They may be down or lost, so an act that is in force would stay out of the audit log without bound.
- Record what it has, as now. The number would let a reader sort the entries, but `asked_at` already does: for one setting, it is the order in which they took effect.
- Be sent every unrecorded change. One operator could then put 100,000 into a policy that precedes every message, or, with a limit for each operator, be refused a change in an outage.

The first and the last are worse than entries out of order.
