# liveness-25: A partition had no leader if the only replica that reached a quorum had missed a change of voters

**Status:** Fixed.

## How it showed
Random seed 5548 was stuck on `c8ae68c3`. Site A had just begun to vote again, but its learner a3 had yet to get that change in one partition. The link between a1 and a2 was cut, and site B died.
Only a3 reached a quorum. The ledger stopped for as long as the cut lasted.

## Cause
A replica pulls entries only in its turn among the candidates, and has a turn only if it could commit. By a3's own log the voters were all in site B, so it could not.
This is [liveness-18](liveness-18-a-replica-below-its-floor-never-pulled.md) with another reason to be left out.

## Fix
A replica also takes a turn if it could commit under the voters of the longest log in reach, and that log's replica could not. It uses that turn only to pull. The rules for voting and for taking pulled entries are unchanged.

## Tests
Without the fix, the script `only_replica_with_a_quorum_has_missed_a_change_of_voters` was stuck with 6 of 6 seeds. With it, 36 of 36 runs passed, and so did seed 5548. We did not run it on real processes.

## Cost
None that we know of. No format changed.
