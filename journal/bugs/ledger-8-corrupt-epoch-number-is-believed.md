# ledger-8: A corrupt epoch number is believed, and stops the ledger for good

**Status:** Open. No fix has been tried yet.

## How it showed

In the simulator, one message told a learner that epoch 2^32 had started. The number spread to the leader. Once it is logged, every replica must execute
four billion empty epochs.

## Cause

A node takes the highest epoch that any peer reports, with no bound.

## Fix

None yet. A bound on the jump must allow for logs that rightly differ by many epochs after a recovery, and does not stop a leader whose own number is corrupt.

## Tests

The script `corrupt_epoch_number_does_not_spread` is expected to fail, and failed with 12 of 12 runs.

## Cost

None yet.
