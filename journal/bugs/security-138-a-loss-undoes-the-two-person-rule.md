# security-138: A restore or a recovery turned the two-person rule off, and revived a cancelled proposal

**Status:** Fixed, unless the rule was turned on from another host or over HTTP, every copy of that entry is lost, and no object store has it.

**Found by:** A model that read 45a28ac3.

## How it showed
By reading. `approvals on`, or a cancellation, that came after the backup was gone, and neither command said so. A restore also dropped `evict --over-ms`.

## Cause
Both are ordinary entries of the log. The backup copied only two fields of the policy.

## Fix
Every open proposal loses its approval after a loss. `approvals on` and `off` record the rule in the host's cluster file, and a successor made from that file begins with it on. Both commands say so.
`Policy::for_successor` names every field, and keeps the threshold.

A loss that took the rules back too is [security-402](security-402-earlier-rules-end-the-two-person-rule.md).

The object stores now keep the policy, with the rule, and a restore or a recovery reads it ([decision 1800](../decisions/1800-the-object-stores-keep-the-policy.md)). A promotion reads the standby's copy of the policy.

## Why the rest stays
Without a store, the backup and the host's files are then the same as if the rule had never been turned on. In that history the new ledger must begin without it, for its only operator could not turn it off again.

## Tests
`a_loss_neither_turns_the_two_person_rule_off_nor_revives_a_cancelled_approval`, and `a_restore_keeps_the_eviction_threshold_and_the_revocations_that_its_host_made_after_the_backup`.
`a_restore_keeps_the_two_person_rule_that_another_host_has_turned_on` and `a_recovery_keeps_the_two_person_rule_that_another_host_has_turned_on` have no store, and are expected to fail.
`a_loss_keeps_the_two_person_rule_and_the_revocation_that_no_host_remembers` has stores.

## Cost
Approved proposals must be approved again.

What stays open is shown on real processes by [`a_restore_turns_the_two_person_rule_off.py`](../../testing/known_issues/a_restore_turns_the_two_person_rule_off.py), which is expected to fail. There the restore also loses a revocation that the other host had made.
