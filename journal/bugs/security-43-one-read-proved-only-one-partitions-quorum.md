# security-43: A revocation succeeded on one read, which proves the quorum of only one partition

**Status:** Fixed.

**Found by:** The reviewing model of an earlier fix.

## How it showed
In the review of [security-42](security-42-the-voters-resumed-without-a-revocation.md). In the simulator, an idle ledger answered one read although the other partitions could not commit, and then no more.
The command took such a read for proof that a quorum of voters had the revocation. But each partition has its own voters, and a node is in touch if partition 0 has a leader.
By reading, that partition could therefore resume without the revocation after the loss of two disks, and its nodes would act for the revoked operator. That whole sequence was not run.

## Cause
A read waits for a barrier in its own partition's log, and for the epoch before it. On an idle ledger every log has committed that epoch already.

## Fix
The command needs two reads in a row. Epochs rise strictly within a log, so the second is answered only once every partition has committed the epoch that the first began.

## Tests
`a_revocation_does_not_succeed_on_the_quorum_of_one_partition` failed without the fix. Its nodes are scripted. The script `second_read_in_a_row_needs_every_partition` checks what it assumes of real ones.

## Cost
One more read, if two or more nodes are away.

## Review
A second model read the change to the command, and found nothing. It can only refuse more often.
