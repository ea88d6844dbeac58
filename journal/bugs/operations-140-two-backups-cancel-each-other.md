# operations-140: Two backups at once cancelled each other's cuts

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
With 24 partitions, large snapshots and slow links, one backup failed after 61 s, and the other took 67 s. Alone, each took 8 s.

## Cause
A replica keeps only its latest cut. The loser asked for a new one before the winner had every snapshot.

## Fix
Once a backup has seen its own cut, it accepts any later one. It waits for a random time before it asks again.

## Tests
`a_backup_whose_cut_is_replaced_takes_the_later_one_whole` tests the rule alone.

## Cost
None.
