# operations-60: `verify` never passed while a machine held no replica

**Status:** Fixed.

**Found by:** A testing model of the operator's tools, on real processes.

## How it showed
With one partition and four machines in a site, `verify` exited with 2 on an intact cluster, in 2 of 2 runs.

## Cause
An answer without replicas always counted as a gap.

## Fix
It counts as one only if the status gives that node a replica.

## Tests
`a_machine_without_replicas_is_a_gap_only_if_it_should_have_some` failed without the fix. The testing model's script no longer shows the bug.

## Cost
None.

## Review
A testing model who did not write the fix ran the first script again, and `verify` on nine data nodes with one partition, also during an eviction. It found nothing.
