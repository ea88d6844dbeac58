# replication-1024: The voters shrank before the heir was named

**Status:** Fixed.

**Found by:** The simulator, with seed 3514.

## How it showed
The site with the grant was destroyed just as its voters shrank, while one of its learners lagged. The other site was no [heir](../decisions/1020-a-handover-is-an-election.md), and waited for an operator. Nothing was lost.

## Cause
The entry that names the heir waited for a quorum that had caught up. The shrink needed another quorum, and overtook it.

## Fix
When a shrink is due, the leader first names the heir.

## Tests
`holder_whose_learner_lags_is_destroyed_as_the_voters_shrink`.
