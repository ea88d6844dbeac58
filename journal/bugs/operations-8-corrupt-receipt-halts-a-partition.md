# operations-8: One corrupt bit in a receipt, and then a power loss, halts a partition for good

**Status:** Open. No fix has been tried yet.

## How it showed

A leader logged a receipt with one flipped bit in its messages. The cluster stayed `normal`, and `verify` passed. After a power loss, all six replicas of the
partition halted as they replayed that epoch, and they halted again after `meridian recover`.

## Cause

`Executor::commit` compares only a receipt's checksums with the replica's own result. Nothing reads its messages until a replay.

## Fix

None yet. The next thing to try is for a replica to compare the messages too, and to take a checkpoint at once if they differ. It must not halt, because the
receipt has already committed.

## Tests

The script `corrupt_receipt_does_not_stop_a_restart` is expected to fail, and failed with 11 of 12 runs. Its test runs several seeds, and needs one to fail.

## Cost

None yet.
