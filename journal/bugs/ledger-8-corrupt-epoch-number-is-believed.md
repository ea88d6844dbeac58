# ledger-8: A corrupt epoch number is believed, and stops the ledger for good

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed

In the simulator, one message told a learner that epoch 2^32 had started. The number spread to the leader. Once it is logged, every replica must execute
four billion empty epochs.

## Cause

A node takes the highest epoch that any peer reports, with no bound.

## Fix

The goals that nodes gossip now include the latest epoch that some log has committed. A node forgets any goal, its own or a peer's, that lies more than 8,192 epochs beyond
that. Logs that rightly differ by more are not held up, because the later epoch has committed and raises the limit.

A replica checks its last committed epoch against its queue of entries, and a leader keeps two copies of the epochs that it has logged. A mismatch halts the node. That also
catches a leader whose number has become too low, which logged an epoch twice.

A flip in one of the low bits is still believed, and costs up to 8,192 empty epochs. A flip in the gossiped committed epoch does no harm by itself, but can switch the limit off
until all nodes have been stopped together.

## Tests

The scripts `corrupt_epoch_number_does_not_spread`, `leader_whose_own_epoch_number_is_too_high_halts` and `leader_whose_own_epoch_number_is_too_low_halts` each failed 6 of 6 runs
without the fix. So did `no_flipped_bit_in_a_nodes_own_goals_or_a_peers_moves_the_epoch_far` and `any_flipped_bit_in_the_last_committed_epoch_is_found_at_every_step`. The first
script is the reproduction.

## Cost

One more number in a node's progress message, within protocol version 12. Speed was not measured.

## Review
By reading, a second model found that no true epoch is lost: each node raises its goals again from its own replicas, and a later commit raises the limit.
With the limit lowered to 8, 97 of 120 random runs passed. In the other 23 a node spun, as a leader does while its own uncommitted entries exceed the limit. With the real limit they cannot, because it stops at 2,048.
A flip that adds 4,096 epochs was believed in the simulator, and the ledger served afterwards. A flip in the committed epoch needs a second flip to do harm.

## The low bits
A goal is now held twice, in a node's own record and in the messages that wait in its memory, and the lower copy counts. So no flip there moves a goal, or the committed epoch that limits them.
`no_bit_that_flips_in_memory_moves_a_goal_at_all` tries every bit. The bytes on the network are unchanged, so a flip between a message's encoding and its encryption is still bounded only by the 8,192. That is part of fault D.
