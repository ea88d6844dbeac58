# storage-205: `verify` met damage in a store, skipped the rest of it, and said `sound`

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
Six objects were damaged in one store. `verify` said `sound`, and five stayed damaged. It also skipped a store that was down or had no site, and never read a table of IDs.

## Cause
It read through the path of ordinary calls, which falls back, demotes a store and has a cache.

## Fix
Each site's reader takes every object whole from each store that is not in the other site. Each bad copy is a finding, and is mended. A store that fails, or that no replica has read, is a gap.
The table is built again from the records, and compared. A missing copy is made at once and only counted, because a store that has just been added rightly lacks some.

## Test
`verify_reads_every_object_in_every_store_and_has_the_bad_copies_mended`, `verify_finds_an_authentic_object_whose_table_lacks_or_invents_an_id` and `a_store_that_is_damaged_unreachable_or_unread_is_not_called_sound`.

## Cost
The tables add 6% to the reads, and about 140 MB of memory holds one object. A store without a site is read from both sites. With a store down, the verdict is `incomplete`.
