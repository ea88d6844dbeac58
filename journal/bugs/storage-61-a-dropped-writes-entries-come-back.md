# storage-61: Entries of a dropped write come back

**Status:** Fixed, before any release had it.

**Found by:** The model that wrote the new log, with `SALVAGE_SEEDS=150`. The usual eight seeds pass.

## How it showed
"An entry is wrong; seed 98, round 2". It did not show in every run, because a background thread decides which files exist.

## Cause
A start passes over a torn or lost write, and leaves its records in the file. Once later writes had followed, the manifest accepted any record with a listed term and index from the run's first write on.
If the dropped write held another history's entries under the same term, those replaced the real ones.

## Fix
The manifest also has the last write of each run of entries, and no run reaches across a start.

## Test
`no_entry_of_a_torn_write_comes_back_after_later_writes`.

## Cost
A few bytes in each manifest, and one more run for each start until it is compacted.
