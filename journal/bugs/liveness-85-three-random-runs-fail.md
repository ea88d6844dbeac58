# liveness-85: Four random runs fail

**Status:** Fixed. Three were the checks' errors, and the slow catch-up was the product's.

**Found by:** The simulator, at `1b93ef2e` and `45a28ac3`. All but the first have `--machines 3 --payments`.

## Seed 77103576: a commit "without a consistent majority"

**The trace.** a3 leads, and b1 has acknowledged entry 53. Site B's disks are emptied. In one iteration a1 then finishes its fsync of 53, makes its acknowledgement, and hears of b1's new incarnation, in that order.
`send_heartbeats` puts the news of a claim ahead of the packets that are already made. So the heartbeat to the new b1 left first, and the check took the acknowledgement for one that was made after the meeting.

**Why nothing can be lost.** The danger is a node that tells a new incarnation that it lacks an entry, and then acknowledges it. Here the heartbeat reported `durable` = (3, 53), as the trace shows. That must be so: the acknowledgement
is made after the fsync, and the status is made after the acknowledgement. A poll's floor is at least each voter's `durable`, so the new b1 cannot vote for a log without 53. A recovery entry of this term follows 53, and one of a later
term needs the vote of a1 or a3, or of a restarted node with that floor.

**The check** now excuses an acknowledgement only if it has the older header and the heartbeat reported its entry. The header alone would have hidden the very bug that `sending.rs` guards against.

## Seed 3004608: the same message, beside a cloned witness

**The trace.** The witness has claim 67, and rejoins at 2,890 ms. A clone on an old disk sends its first packet later, reaches only b3, and never rejoins. b1 restarts at 3,058 ms with the clone's claim on its disk, addresses one heartbeat to it,
and learns the greater claim within a millisecond. At 4,016 ms b2 commits with b1 and the witness. The check took the clone for the witness's successor, and b1 for a node that knew of it.

**Why nothing can be lost.** The witness that acknowledged has run without a break. The clone can take part only with the answers of every voter or a recovery entry. Nodes that know claim 67 do not answer it, and
to outbid that claim it must begin again as a new incarnation, which drops what it was told.

**The check** now lets a data node pass over a clone if it met the clone first and the original afterwards, the original ran on, and the clone has never rejoined.

## Seed 3009797: a settlement time is 20 s ahead, where the second fastest clock explains 11

a1's clock was 11 s ahead when it was cloned, and the original's went on to 20 s. The check read only the clone's. It now takes the greater lead of a node's two machines, which still count as one clock.

## Seed 3001859: the logs grow past 50,000 epochs

Two nodes were 5,000 entries behind, under readers that never pause, with 50 kB/s for catching up. The ledger served.

**Cause.** A stream that is catching up earns as much credit as its log grows, and the budget on top. But each tick threw unused credit away, also while the stream waited for a read of the
leader's disk. If the budget was small beside the growth, the stream lost more than the budget gave, and fell further behind for as long as the load lasted.

**Fix.** Credit for the growth of about the last 80 ms carries over, and one read covers all the credit. With only this change, `45a28ac3` passes the seed. That run differs from its first catch-up on, so it proves less than the script does.

**Test.** `replica_catches_up_from_a_slow_disk_although_the_log_outgrows_the_budget` failed 6 of 6 runs without the fix. It was not shown on real processes, whose reads are at least 256 kB.

**Cost.** A stream can send 80 ms of the log's growth at once.

## The three checks

**Second reading.** A model that wrote none of this replayed the three seeds, and agreed with each proof. It noted that the excuse for a clone does not compare the two claims, which alone can lose nothing.

**Tests.** The three seeds are in `testing/sim/tests/simulator.rs`. A change to the protocol moves a seed away from its situation, so the two unit tests of `invariants/quorums.rs` pin each excuse and its limits.
