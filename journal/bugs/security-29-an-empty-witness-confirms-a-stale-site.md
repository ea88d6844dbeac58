# security-29: A site that had missed a revocation served the revoked operator, once the witness had lost its disk

**Status:** Open. No small fix is safe.

## How it showed
Site B was down while an operator was revoked, which succeeded. Site A then died, the witness lost its disk, and site B and the witness were started. b3 showed the revoked
operator the policy. The same check guards amendments and the archive's records, which were not tried.

## Cause
A node without a leader acts for an operator once it has heard from a majority, because a revocation has reached one of every majority. Here that one was the witness, which had forgotten.
It counts as informed again as soon as it has heard two data nodes, although both may have missed the revocation.

## Fix
None was tried. These nodes see just what they would see if nobody had been revoked, so they would have to refuse every operator until an empty witness has met a leader or both
sites. That must be stored and passed on, and it leaves no way to revoke a stolen key in the outage in which a recovery is due.

Until then, [copy the policy](../../docs/security.md#revoking-a-nodes-key) to a data node that has missed a revocation, before it starts.

## Tests
`revocation::known_issues::a_revocation_holds_although_the_witness_that_saved_it_has_lost_its_disk` is expected to fail.

## Cost
None.
