# operations-43: A recovery released the grant during a catch-up, so the site that was behind deleted its fallbacks

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading, and then in the simulator. Site A served alone while site B caught up, and B was ahead in partition 1 and behind in partition 0. Site A lost a2 and a3, and the
ledger was recovered from a1 and site B. Before B had caught up, a1 died too. Every disk of site B was intact, and yet the second recovery refused, because money would not add up.
Only a backup was left, which lacks transfers that both sites had saved.

## Cause
Site A could no longer serve alone, so the first recovery released the grant. Everywhere else a release means that both sites have caught up, and the next grant therefore begins a
new outage, whose number lets the nodes delete their older [fallbacks](operations-1-catching-up-destroys-the-only-consistent-copy.md). The witness issued such a grant to site B when a1 died.
Another recovery in between did the same harm, because it too began a new outage after a released grant.

## Fix
If the holder has too few machines left, the recovery gives the grant to the other site, and keeps the outage's number. The outage then ends in the usual way, when every group has closed the grant.
A recovery still releases a grant if the other site cannot serve alone either, or has no copy of some partition. That site's disks are then not intact, so nothing is promised of it.
The fix depends on that of [operations-44](operations-44-a-new-holder-keeps-no-fallbacks.md), because the new holder is still catching up.

We considered letting the witness and the next recovery keep the old number until every group has committed again. They can only know that late, and a number that is kept for too
long leaves a node with a fallback that lacks later transfers. We did not try it.

## Tests
Without the fix, the scripts `holders_last_machine_is_lost_after_a_recovery_without_the_others` and `holders_last_machine_is_lost_after_two_recoveries` each ended in that refusal in 12 of 12 runs.
With it they passed 12 of 12. `a_grant_that_its_holder_cannot_keep_passes_to_the_other_site_within_the_same_outage` tests the plan alone.
`recovery_passes_the_grant_to_a_site_that_has_only_one_copy_and_is_behind` shows that the new holder can serve although none of its voters has the kept logs. We ran nothing on real processes.

## Cost
After such a recovery one site serves alone until the other has two replicas of every partition again. Before, both served, with one replica in the damaged site. Until then a new transfer
is certain to be on two disks of one site, and not on three in two sites, and the ledger needs the witness after a restart. The command says which site will serve alone. No format changed.

## Review
A second model read the fix and found no fault in it. The new script `recovery_that_has_passed_the_grant_on_ends_with_both_sites_serving` shows that the new holder serves, and that the grant is
released and the fallbacks are deleted once the lost machines are back. By reading, the verdict is worked out from the old grant and is unchanged, and no disaster in the Go checkers expects a certain holder after a recovery.

Two older faults nearby were real: see [operations-49](operations-49-fallbacks-outlast-a-closed-grant.md) and [operations-50](operations-50-a-leftover-fallback-looks-like-a-second-history.md).
