# security-42: After the loss of two disks, the voters resumed without a revocation that had succeeded

**Status:** Fixed.

**Found by:** The reviewing model of an earlier fix.

## How it showed
It was found on processes with one partition, in the review of [security-29](security-29-an-empty-witness-confirms-a-stale-site.md), whose fix did not cause it. a2, b1 and the witness were paused.
An operator was revoked at a1, a3, b2 and b3, and the command succeeded. The learners a3 and b3 then died, a1 and b2 lost their disks, and the paused nodes woke. The ledger resumed, and settled a transfer for the revoked operator.
Earlier copies of the two disks had the same result. With only a1's disk lost, the ledger waited for b2.

## Cause
The command counted a majority of the nodes, of which only two were voters. A transfer is on three, and restart recovery relies on that when it goes on without the learners.

## Fix
If two or more nodes have not saved the revocation, the command succeeds only once a node that has saved it answers a read. The policy travels ahead of that read's messages, so a quorum of voters has it.
The command already did that if two nodes of one site were missing. If only one node is missing, the others include a quorum anyway.

## Tests
`a_revocation_that_most_voters_may_have_missed_succeeds_only_once_the_ledger_serves` failed without the fix. Its nodes are scripted, because real ones would promote a learner unless all three were paused at the same moment.
With the fix, the command exited with 1 in the case above.

## Cost
While the ledger waits and two or more nodes are away, the command exits with 1, and has to be run again later. The revocation is in force at the nodes that answered all the same.

## Review
A second model found in the simulator that one read proves the quorum of only one partition: see [security-43](security-43-one-read-proved-only-one-partitions-quorum.md).
