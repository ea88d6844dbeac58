# security-29: A site that had missed a revocation served the revoked operator, once the witness had lost its disk

**Status:** Partly fixed. A disk that has gone back to before the revocation, and is not empty, still confirms the policy.

## How it showed
Site B was down while an operator was revoked, which succeeded. Site A then died, the witness lost its disk, and site B and the witness were started. b3 showed the revoked
operator the policy. The same check guards amendments and the archive's records, which were not tried.

## Cause
A node without a leader acts for an operator once it has heard from a majority, because a revocation has reached one of every majority. Here that one was the witness, which had forgotten.
It counts as informed again as soon as it has heard two data nodes, although both may have missed the revocation.

## Fix
A node that has had no leader since it got its disk says so with its policy, and does not count towards that majority, unless every node is heard. That holds for data nodes too.
Nothing new is stored: after a restart, a log entry or the `up-to-date` note shows that the disk has had a leader.

An old copy of a disk has both. Site B and such a witness see just what they would see after a power loss in which nobody was revoked, so only refusing every operator
without a leader would help. That was not done, because it would leave no way to revoke a key in any outage. [Copy the policy](../../docs/security.md#revoking-a-nodes-key) to such a disk before it starts.

## Tests
`revocation::a_revocation_holds_although_the_witness_that_saved_it_has_lost_its_disk` got 200 without the fix. It now demands 503 from b3 and from the witness, also after the
witness has restarted with a policy on its disk, and 401 once site A is back. `a_witness_with_a_new_disk_confirms_the_policy_once_it_has_had_a_leader` tests that the refusal ends.

`revocation::known_issues::a_revocation_holds_although_the_disk_of_the_witness_that_saved_it_has_gone_back` is expected to fail.

## Cost
While the ledger is stopped, one site and an empty witness refuse operators' requests about the policy and backups, until another node runs or a recovery has been made.
The policy's exchange between nodes has one more field.

## Review
A second engineer read the fix for a first start, a restore, a recovery with an empty witness and an added machine, and found no refusal beyond the cost above.
