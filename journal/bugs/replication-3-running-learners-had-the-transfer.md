# replication-3: A leader was elected without a transfer that running learners held

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
Site A served alone, and the evicted site B stored every entry. a1 and a2 then lost their last writes. a1 was elected without the transfer, and site B never rejoined.

## Cause
The poll of restart recovery took the vote floor from the voters and the witness only.

## Fix
The floor is the longest log of any replica that runs. The first version took it as soon as the voters had answered, so a running learner whose heartbeat came a moment later was still left out.
A node now gives the learners one more failure timeout to answer. A learner that is down is not waited for. If it returns with commits that the others lack, see promises-2.

## Tests
- `learner_has_the_last_copy_after_two_voters_and_the_witness_lose_theirs`, which CI also runs without the rule, and requires to fail then. `evicted_site_has_the_last_copies` is the case above.
- `learners_with_the_last_copies_answer_after_the_voters` failed in 12 of 12 runs with the first version.
- Without the rule, 3 of the first 300 random seeds failed, in the last phase that [replication-2](replication-2-a-quorum-of-empty-disks.md) added.
- The reproduction on real processes no longer loses the transfer.

## Cost
While a learner is down, a node that must poll waits 130 ms longer. A learner may be elected first, and then hands over.

## Review
A second model read the poll, and found no way for a running learner to be left out, unless its heartbeat is more than 130 ms late. Fresh random seeds with bad disks passed.
