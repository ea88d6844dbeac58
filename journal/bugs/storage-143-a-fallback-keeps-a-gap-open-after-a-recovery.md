# storage-143: After a recovery, a fallback could keep a gap in the archive open for ever

**Status:** Fixed.

**Found by:** A model's review of the deletion of local history, by reading.

## How it showed
A replica that has fallen behind the watermark leaves out the records that the object stores have. A recovery counts it as whole, which is true: no record is lost. But it cannot close that gap while it has a fallback.
If no survivor of a partition is without a gap, none can give the other site a checkpoint. We showed the open gap in a store's test, and not on a cluster.

## Cause
The fallbacks stay until the other site has caught up, and that needs the gap closed.

## Fix
Once its site serves and has committed in every partition, a replica whose gap lies in a store that answers deletes that partition's fallbacks, and closes the gap.

## Tests
`a_fallback_keeps_a_gap_open_only_while_its_site_may_lack_commits`.

## Cost
A second recovery cannot go back to those fallbacks.
