# promises-12: Two planted bugs escaped the tests that were named for them

**Status:** Fixed. The fault was in the tests, and the product did not change.

**Found by:** A run of the planted bugs.

## How it showed
`last_replica_takes_the_withdrawal_with_it` and `forgotten_term_is_taken_on_trust` were planted, and their tests in `lost_commits.rs` still passed. CI does not run the plants, so either rule could have been broken unnoticed.

## Cause
By reading, a later defence covers each test's case, but not all the cases of its rule.

- A node that forgets its withdrawal still keeps its logs, because it deletes none [that the leaders have not confirmed](replication-22-a-node-deleted-the-only-lost-commits.md). The old test looks only at the disk.
- A log whose term the others have forgotten is now told apart by [its samples](promises-2-a-node-with-lost-commits-waited-silently.md). A log that followed a gap had none.

## Fix
Each plant names a new test, whose case the later defence does not cover. The old tests are unchanged.

## Tests
We made each plant's change by hand. The old tests passed with it, and the new ones failed:

- `a_node_keeps_the_lost_commits_of_a_reverted_leader_although_it_is_removed` failed with "a3 has forgotten that it withdrew". a3 still had its logs in that run, so the test catches the broken rule, and not the deletion that the plant describes.
- `lost_commits_that_follow_a_gap_are_kept_although_the_others_have_forgotten_their_term` failed with "a3 has lost its log".

The marks of a log [then got samples too](promises-2-a-node-with-lost-commits-waited-silently.md#review), and a run of the plants showed that this hid both again. So the first test now lets the ledger go on until its sample of the
lost entry is gone, and the second plant names `a_lost_commit_is_kept_although_the_others_have_forgotten_its_term_and_its_sample`. `meridian-plants` catches both, with the same two messages.

## Cost
None.

## Review
A testing model who did not write the tests made both plants' changes by hand, and the named tests failed with the two messages above. No test has lost an assertion, and those that the plants used to name still run.
The first test's added load is justified, because a leader's verdict would otherwise make a3 withdraw again. It still checks the disk.
