# operations-61: An eviction was accepted although the other site could not serve one partition

**Status:** Fixed.

**Found by:** A testing model of the operator's tools, on real processes.

## How it showed
Two of site A's four machines were down, so some partitions had one replica there. `evict b` was saved. The witness rightly gave no grant, but the eviction stayed in force.

## Cause
The check counted the site's machines.

## Fix
It counts each partition's replicas.

## Tests
`an_eviction_is_refused_if_one_partition_has_too_few_replicas_left_in_the_other_site` failed without the fix. A first test on real processes passed without it, so we dropped that one. The testing model's script no longer shows the bug.

## Cost
None.

## Review
A testing model who did not write the fix ran the first script again, and evicted each site of a cluster in which three machines held no replica. No eviction was wrongly refused.
