# liveness-25: A partition had no leader if the only replica that reached a quorum had missed a change of voters

**Status:** Fixed.

**Found by:** A random run of the simulator.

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

## Review
A second model read the fix, and ran its script with 12 more seeds and 200 random seeds, which passed. By reading:

- The borrowed status never reaches the vote floor, so it starts no campaign. It is not sent to any peer, so no other candidate backs off for it.
- A leader in reach that could commit ends the turn. A pull that replaces entries raises the term once, which can depose a leader that is out of reach, as any pull can.
- A replica that was already asking for pre-votes now stays a pre-candidate. It ignores a leader that cannot commit only until its election drags on.
- The pulls end when the logs are equally long. A replica with an equally long log has not missed the end of a change, because the leader sends that commit together with `ConfChangeDone`. A script that tried to separate the two could not.

The review found one more case in which the replica does not pull, which is open: [liveness-26](liveness-26-the-witness-does-not-hear-of-a-change-of-voters.md).
