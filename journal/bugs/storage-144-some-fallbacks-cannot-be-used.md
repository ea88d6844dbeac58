# storage-144: A recovery cannot use some fallbacks

**Status:** Open. The verdict warns of the loss.

**Found by:** Models' reviews, by reading.

## How it showed
The serving site is lost while the other catches up, and a survivor has a further fault. Its fallback may then have the only consistent copy of transfers that both sites had saved, and is passed over in two cases.

1. With object storage, it has lost its whole checkpoint, and has been started since.
2. It has lost its log, and the fallback is of data format 16, or older than a recovery of which the machine has not heard again.

## Cause
1. An archive with a watermark cannot be opened without a checkpoint, so the start sets it aside. The fallback needs it.
2. The machine reads its fallbacks with its own topology, which lacks that recovery's cut.

## Fix
None. Two were considered, and neither was built.

1. The start could make the fallback's checkpoint the partition's own again. But an earlier recovery may have given that history up, which only a plan can tell, and the node would then serve it.
   The archive must instead learn to stay without a checkpoint.
2. The command could send the newest topology with its steps. The conversion must then read the reverted log with that topology too, and no test has two recoveries in one catch-up with a lost log.

## Tests
`known_issues::a_fallback_outlasts_damage_to_the_checkpoint_that_replaced_it` is the first case, and is expected to fail. `a_fallback_that_knows_nothing_of_an_earlier_recovery_does_not_stand_in_for_a_lost_log` shows the second.
