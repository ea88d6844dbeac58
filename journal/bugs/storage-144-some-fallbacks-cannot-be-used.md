# storage-144: A recovery cannot use some fallbacks

**Status:** Fixed.

**Found by:** Models' reviews, by reading.

## How it showed
The serving site is lost while the other catches up, and a survivor has a further fault. Its fallback may then have the only consistent copy of transfers that both sites had saved, and is passed over in two cases.

1. With object storage, it has lost its whole checkpoint, and has been started since.
2. It has lost its log, and the fallback is of data format 16, or older than a recovery of which the machine has not heard again.

## Cause
1. An archive with a watermark cannot be opened without a checkpoint, so the start sets it aside. The fallback needs it.
2. The machine reads its fallbacks with its own topology, which lacks that recovery's cut.

## Fix
1. Before the start sets the archive aside, it gives each fallback that relies on it hard links to its files and to the index. A recovery that puts the fallback back links those back too.
   The start does not use the fallback's checkpoint itself, because an earlier recovery may have given that history up.
2. Each conversion writes the new topology into the fallbacks that stay.

A fallback of format 16 never had a topology. A node now gives it that of its log when it starts.

## Tests
`a_fallback_outlasts_damage_to_the_checkpoint_that_replaced_it` failed with "the fallback has gone with the checkpoint". It now also puts the fallback back, and looks up every old ID without a peer.
`a_fallback_that_outlasts_a_recovery_has_that_recoverys_topology` and `a_fallback_of_data_format_16_gets_a_topology_at_the_next_start` test only the store's new steps. No test has two recoveries in one catch-up with a lost log, and neither case was run on a lab.

## Cost
One hard link for each of the archive's and the index's files, in a start that has lost its checkpoint. Their space is freed only with the fallback.
