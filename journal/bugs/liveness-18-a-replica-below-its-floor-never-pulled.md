# liveness-18: A partition had no leader if only a replica below its vote floor reached a quorum

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading, and then in the simulator. Site B was down. a2 restarted and rejoined, but had yet to get the entries up to its vote floor. Then a3 was cut from the witness, and a1 died.
Only a2 reached a quorum, and only a3 had the entries. The ledger stopped for as long as the cut lasted.

## Cause
A replica pulled entries only as part of a campaign, and one below its vote floor must not campaign.

## Fix
Such a replica now takes its turn among the candidates, and uses it only to pull. It campaigns once its disk reaches the floor. The rules for voting and for taking pulled entries are unchanged.

## Tests
Without the fix, the script `only_replica_with_a_quorum_is_below_its_vote_floor` was stuck with 6 of 6 seeds. With it, 18 of 18 passed. We did not run it on real processes.

## Cost
None that we know of. Speed was not measured.

## Review
A second model read the election and the pull, and found no way for a replica below its floor to campaign or vote. It can delay another candidate by one backoff, since it now has a place in the line.
