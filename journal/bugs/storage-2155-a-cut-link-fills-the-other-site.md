# storage-2155: A long cut of the link fills the other site's disks

**Status:** Fixed. A site that lags while leaders keep changing is still [liveness-82](liveness-82-a-site-keeps-one-fallback-too-many.md).

**Found by:** A model that tested release 9 from outside, on real processes.

## How it showed
The site without the grant followed through the witness, and kept a fallback with a copy of the log for every checkpoint. With 700 MB free, all three of its nodes exited, and two could not start again.

## Cause
The facts that let a disk drop a fallback come from the leaders, and do not cross a cut link.

## Fix
A node works out for itself in which epochs it was cut off, and keeps only its latest fallback of those: [decision 2160](../decisions/2160-a-node-knows-when-it-was-cut-off.md). Through ten checkpoints of a cut, each replica now stays at two fallbacks.

## Test
The scripts `site_that_follows_through_the_witness_keeps_few_fallbacks` and its twin with six machines in each site.

## Cost
None was measured. Each checkpoint of a cut still writes one fallback, as before. A node that restarts in a cut keeps the one or two that it had.
