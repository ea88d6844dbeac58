# operations-8: One corrupt bit in a receipt, and then a power loss, halts a partition for good

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed

A leader logged a receipt with one flipped bit in its messages. The cluster stayed `normal`, and `verify` passed. After a power loss, all six replicas of the
partition halted as they replayed that epoch, and they halted again after `meridian recover`.

## Cause

`Executor::commit` compares only a receipt's checksums with the replica's own result. Nothing reads its messages until a replay.

## Fix

When an epoch finishes, a replica makes a checksum of all that belongs in its receipt, from the checksums that the messages had as they arrived. A leader decodes the bytes
that it is about to propose, and halts if a receipt does not match. Another replica then logs its own. That also covers a flipped bit in a receipt's digest, which would
have halted every follower at once.

We did not build the other idea, in which a follower compares a committed receipt and takes a checkpoint. A power loss before that checkpoint would still halt the partition.

A bit can also flip after the check, while the entry is on its way to the log. So the leader first gives the entry a CRC and two sums, which locate and repair any one corrupt byte, and every reader
applies them. That covers the entry's transfers too.

Damage to several bytes cannot be repaired, and stopped every replica as it read the committed entry. A node now drops a packet with such an entry, so it never commits. A leader could then hold a log that nobody accepts, so a node
halts rather than write or send one. If the entry was spoiled in the last moment before its disk, that one node may halt again when it next leads, and the runbook has it emptied.
The scripts are `entry_that_is_spoiled_before_it_is_logged_halts_only_its_leader` and `entry_that_is_spoiled_on_its_way_to_a_follower_is_refused`. It costs a CRC each time that an entry is received, written or sent.

## Tests

The script `corrupt_receipt_does_not_stop_a_restart` failed 5 of 6 runs without the fix. `a_corrupt_receipt_is_not_logged_unless_it_still_replays_to_the_right_result` corrupts
each byte of a receipt in turn, and failed too. On processes, with a build that flips the bit, six nodes halted after the power loss without the fix. With it, the leader
halted before it logged the receipt, and the ledger served after the power loss.

## Cost

A leader decodes each entry and its receipts once more. An entry has 16 more bytes, and each replica computes its CRC. The entry format is now 7. Speed was not measured.

## Review
A second model found by reading no sound receipt that the check refuses. The gap after the check is real: `receipt_that_is_corrupted_after_its_check_does_not_stop_a_restart` failed
9 of 12 runs before the entry had its code, and now passes. `an_entry_is_read_as_it_was_written_whatever_happens_to_one_byte` tries every value of every byte.
Both failed with the repair taken out.

A later review found by reading no wrong repair, since the CRC must match afterwards, and no reader that skips the repair. A status hashes the first 64 bytes as they are stored. If one of those is corrupt in only
one replica, that replica can still withdraw as being of another history, although it reads the entry correctly.
