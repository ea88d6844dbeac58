# storage-1380: A gap closed over records that were only in the cache

**Status:** Fixed. No release had it.

**Found by:** A model's reading of the packed archive, and then the scenario `gap_fsync` of [the storage faults](../experiments/storage-faults/README.md).

## How it showed
An fsync failed while an emptied node copied its old records, so the node stopped. After a restart it closed its gap. After a power loss it then found five damaged places in that part of its archive.
No answer was wrong, and its peers repaired them. But the node had counted as a whole copy, and on a large archive the scrub may take 14 days to get there.

## Cause
Linux keeps the pages of a failed fsync readable, and never writes them. The packed archive compared a block with what its file seemed to hold, and skipped the write if they were equal.
The plain archive had always overwritten. `backup fill` used the same function.

## Fix
Such bytes are written again where they are, with their entry in the table, and fsynced.

## Test
`bytes_that_the_files_seem_to_have_are_written_all_the_same`.

## Cost
A repair writes its whole step again, as it did before packing.
