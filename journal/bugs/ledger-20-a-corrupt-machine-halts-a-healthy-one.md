# ledger-20: A machine with corrupt memory halts a healthy one

**Status:** Partly fixed. A message that flips after it was made halts only its sender. One that is computed wrongly still halts its receiver.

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

For that case none was built. We considered two.

- A replica could wait for the same message from two machines. Every pass that crosses machines would then wait for the slower of two, and a partition with one working replica nearby would depend on the other site.
- A halted node could start again by itself. But it cannot tell whether its own memory was at fault, so a faulty machine would return, and give wrong answers again.

## Tests
`corrupt_machine_halts_no_healthy_one` is expected to fail. It ended in "b3 halts" in 6 of 6 runs. `follower_that_takes_a_corrupt_verdict_halts` shows that starting such a node cures it.

## Cost
None.

## Review
A second model read the simulator's new fault, and ran the script, which failed for its reason. A misled node is exempt from the comparison of digests, but not from the rule against halting.
Only this script and that of [ledger-21](ledger-21-a-wrong-result-is-logged.md) can mislead a node, so every other run is checked as before. Whoever fixes the bug must remove the exemption.
