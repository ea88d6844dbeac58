# storage-5: Deleting the ID index under a running node stopped the node later

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
The index is a cache that may be deleted. A node whose index was deleted exited at its next flush, with "failed to remove file".

## Cause
The failed flush rightly led to a rebuild. The rebuild began by removing the old files, and failed because they were gone.

## Fix
The rebuild makes the directory again, and accepts that a file is gone.

## Tests
`an_index_that_is_deleted_under_a_running_node_is_rebuilt` fails without the fix, with that same error.
The reproduction on real processes now passes.

## Cost
None.

## Review
A second model read the flush, the merge and the truncation of an index whose files are gone, and found nothing. Nothing new was run.
