# storage-47: A start brought overwritten entries back, if all the others had been compacted

**Status:** Fixed.

**Found by:** A reviewing model of the store, who ran the log's model test with more seeds.

## How it showed
A group's entries were overwritten, and all that remained were then compacted. After a restart, the log had the overwritten ones again. The reviewing model found no lasting way for a node to get into that state.

## Cause
A start believed the engine about which entries a group has. The engine replays its files in separate parts, and a part that ends with no entries for a group does not cut off those of an earlier part.

## Fix
The manifest that [storage-4](storage-4-one-flipped-bit-discards-every-log.md) added to each write lists every group's entries, and a start reads only those. No further change was needed.

## Tests
`overwritten_entries_stay_gone_after_all_the_others_are_compacted` finds five entries too many on a store from before the manifest. The model test failed there with seed 4, and now passes with seeds 0 to 59.

## Cost
None beyond that of the manifest.

## Review
The reviewing model who added the test and ran those seeds did not write the manifest. The engine's part in the cause was inferred from the test, and not traced.
