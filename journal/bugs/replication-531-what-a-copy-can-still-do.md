# replication-531: Two reverted machines can lose a transfer, and a reverted leader gives early times

**Status:** Open. Both take a revert with memory that loses under a second, on a hypervisor without a generation counter.

**Found by:** The model that built [wide quorums](../decisions/530-wide-quorums.md), in the simulator.

## Two machines
a1, a2, b1 and b2 settle a transfer, unheard by the rest. a2 and b1 are reverted, and elect a leader with a3, b3 and the witness. An old or empty disk can stand in for one of the two reverts.

**No quorums prevent that, unless every commit waits for the witness or for all six disks.** Suppose that one waits for neither.
It then has at most two copies in one site. That site and the witness must be able to take over, and share only those two machines with it.
Revert both, and the four see just what they would if the other site had died before the commit.

With such commits, any stalled disk would cost a round trip to the witness, and the witness and any one machine would stop the ledger. We did not build that, and three reverts would defeat it.

## An early time
A reverted leader's timers have gone back with it. Until it is reminded of its answers, it stamps entries by them, and a script saw a settlement time 769 ms before the transfer was sent. A deadline can be missed by as much.
No fix was tried. The leader cannot tell if its wall clock has gone back too, so the followers would have to refuse an entry whose time is old, and they decode no entry before they acknowledge it.

## Tests
`two_reverted_machines_are_all_that_two_quorums_share` and `reverted_leader_gives_no_early_settlement_time` are expected to fail.
