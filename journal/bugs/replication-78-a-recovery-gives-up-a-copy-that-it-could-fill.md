# replication-78: A recovery gives up a copy whose gap it could fill

**Status:** Fixed.

**Found by:** A model that read the code.

## How it shows

a1 is wiped, takes a2's checkpoint, and votes. Then a2 and site B are lost. The recovery empties a1, with any commit that the learner a3 lacks, although a3 has all the old history.

## Cause

Only a whole survivor's checkpoint counted as covering a gap. Replicas write checkpoints at different times, so a3's is often older than a2's.

## Fix

A whole survivor also counts if its log reaches the other's checkpoint, and has the receipts up to that epoch. It then replays those records by itself, and needs no state transfer.

## Tests

The script `recovery_keeps_a_copy_whose_gap_a_survivors_log_reaches`.
