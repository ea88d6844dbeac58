# ledger-20: A machine with corrupt memory halts a healthy one

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
It was known from the design, and has now been shown in the simulator. b3's replica of partition 1 fell behind, so its replica of partition 0 took that partition's verdicts from b2. b2 reversed one.
b3 missed a credit, and halted when the epoch's receipt committed. b2 went on running.

## Cause
A replica takes each message from one replica of the sending partition, and executes it at once. If the message was wrong before it got its checksum, the healthy machine's state is wrong too, and cannot be undone in memory.
Halting is then the safe thing to do. Until it halts, the node can give wrong answers, as in [ledger-7](ledger-7-flipped-bit-is-answered.md).

## Fix
A message gets its checksum when it is made. Its sender compares that before it leaves the node, and the receiver drops a delivery that does not fit.
The tests are `a_message_that_has_changed_since_it_was_sent_does_not_leave_the_node` and the script `verdict_that_flips_after_it_is_made_misleads_no_other_node`. The script below now reverses its verdict before the checksum is made.

For that case, a replica now executes a message from another machine only once a second machine has sent the same checksum ([decision 410](../decisions/410-two-machines-vouch-for-a-message.md)).

## Tests
`corrupt_machine_halts_no_healthy_one` ended in "b3 halts" in 6 of 6 runs, and now passes. It also demands that b3 was sent the wrong verdict, and b3 is no longer exempt from the comparison of digests.
`follower_that_takes_a_corrupt_verdict_halts` and its twin for a leader now reverse the verdict in the receiver's memory, after the comparison, so that they still reach the halt.

## Cost
With more than three machines in a site, each pass waits for the slower of two machines, and a node gets twice as many deliveries. Half of them hold only checksums. With three machines there is none unless a replica is behind.
