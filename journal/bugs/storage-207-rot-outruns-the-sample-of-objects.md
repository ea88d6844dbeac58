# storage-207: An object could rot in one store for ever

**Status:** Fixed.

**Found by:** A model that read 45a28ac3.

## How it showed
By reading. The leader read one object every ten minutes, and full load makes about 130 in that time.

## Cause
The sample did not depend on the number of objects.

## Fix
The calendar has a slot every ten minutes, and each object belongs to one slot in 30 days. That needs no bookmark. The slots that pass while a partition's leader restarts are missed for that month.

## Test
`every_object_is_read_once_in_any_thirty_days`.

## Cost
Each store is read once a month, at up to about 40 MB/s for each leading node, which a provider may charge for. Beyond about 100 TB for each leading node, a round takes longer (calculated).
