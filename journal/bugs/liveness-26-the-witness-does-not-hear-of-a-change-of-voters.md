# liveness-26: A site does not take over if the witness is cut off from the only replica that knows of a change of voters

**Status:** Fixed. The case with rotated roles was not traced.

**Found by:** The reviewing model of an earlier fix.

## How it showed
In the simulator, in a review of [liveness-25](liveness-25-a-replica-that-missed-a-change-of-voters-never-pulled.md). b2 died, and b3 took over its vote. Site A died when b1 had heard that this change was
complete, and b3 had not. The link between b1 and the witness was cut. b3 reached b1 and the witness, which is a quorum of the new voters, but the ledger stopped.

Nothing is lost. The ledger serves again once the link is repaired, and the status at b1 and at the witness names the other as absent.

## Cause
The witness gives a grant only if some replica could then commit, under the newest voters that it has heard of. It hears only b3, whose joint configuration still needs b2. And b3 pulls b1's entries only if it could
commit under b1's voters, which needs the grant. Each waits for the other. By reading, this was so before the fix of liveness-25 too.

## Fix
While no replica can commit, b3 pulls if b1's voters would let it commit under a grant that its site has yet to get.

## Tests
`witness_is_cut_from_the_only_replica_that_knows_of_a_change_of_voters` was stuck in 6 of 6 runs without the fix. With the link repaired after a second, it passed 6 of 6. We did not run it on real processes.

It needs the roles of production. With rotated roles it was stuck even after the repair, presumably because another partition had yet to replace b2. A first version never stopped holding back b3's appends, so it proved nothing.

## Review
The model who found it wrote the test. Nobody else has read it yet.
