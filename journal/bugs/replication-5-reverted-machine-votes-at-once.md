# replication-5: A virtual machine that was reverted with its memory voted at once, on its old disk

**Status:** Partly fixed. It is noticed if it reaches a data node that can tell, and one remaining case looks exactly like a frozen node.

## How it showed
a1, a2 and b1 had a transfer. a1 and b1 froze, a2 was reverted, and b2 was elected without the transfer.

## Cause
No process starts, so restart recovery does not run. Peers even accepted an incarnation that they had seen replaced.

## Fix
- Each heartbeat says which of the sender's heartbeats the receiver has answered. A process that does not remember that one has gone back, and exits with
  status 1 before it echoes anything. The witness begins again in place. Comparing the echo with the process's own clock would not do, because that sign
  disappears once the clock has caught up.
- An incarnation that has been replaced is never accepted again, and exits when a data node that had accepted it addresses another.

**What cannot be fixed.** Take two histories, in both of which b2 and the witness are cut off from a2 at the time T.

1. a2 freezes at T. Later a1 and b1 fail, and a2 wakes and reaches b2 and the witness.
2. A snapshot of a2 is taken at T. a1, a2 and b1 commit a transfer. Later a1 and b1 fail, and a2 is reverted and reaches b2 and the witness.

a2, b2 and the witness have the same memory and disks in both, and receive the same packets from then on. In the first they are a sound quorum. Treating every
pause as a restart would make them wait in both, but a pause has no least length, so only the hypervisor could say. Peers that have restarted cannot tell either.

**What is left by choice.** If only the witness can tell, the reverted data node ignores the witness but does not exit, because the witness's key could otherwise
stop every node.

## Tests
`voter_is_reverted_to_a_snapshot_from_before_its_last_start`, `voter_is_reverted_to_a_snapshot_of_the_same_process` and
`witness_is_reverted_to_a_snapshot_from_before_the_grant` each failed in 8 of 8 seeds without their rule. The first is the original reproduction, with a true copy
of the machine as its snapshot. `reverted_voter_meets_only_peers_that_it_never_answered_since` is the second history, and is expected to fail.
No real virtual machine was tried.

## Cost
A heartbeat is a few bytes longer. Speed was not measured.

## Review
By reading, ordinary restarts, replacements and empty disks cannot make a node believe that it was reverted, and the witness's word stops no data node. In the
simulator, a reverted node could stop its healthy peers: see membership-6.
