# liveness-4: A site whose fsyncs take just under a second stops answers for seconds at a time

**Status:** Open. No fix has been tried.

## How it showed
With every fsync of site B at 900 ms, the review saw 9 to 12 s without one answered read, while the status said `normal` or `unavailable`. `meridian evict b` cures it.

## Cause
A commit can wait for two fsyncs in a row, which is longer than a call's deadline of 1.5 s. A disk counts as down only once a single fsync has taken 1 s.

## Fix
None yet. A disk could count as hung when its average fsync exceeds a quarter of the deadline and the other site's are four times as fast. But a node that counts as hung is sent no entries,
so its average would never fall, and it would never return. Such a rule needs a probe of the disk too. Lowering the limit of 1 s would stop a cluster whose disks are all slow.

Whether a short stall of all disks at once becomes a long one has not been examined.

## Tests
The script `site_with_very_slow_disks_only_slows_the_answers` is expected to fail. Between 7 and 11 of its 20 reads went unanswered, in each of 12 runs.

## Cost
None, since nothing has changed.
