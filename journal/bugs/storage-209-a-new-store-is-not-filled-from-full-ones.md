# storage-209: A new store was never filled from stores that were full

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
Both buckets were over their quota. A third store stayed empty. By reading, a store that hung also made each copy and each listing wait 60 s, and a faulty server could fill the memory with long names.
A relative folder was refused if the cluster file was named through `..`.

## Cause
A store was claimed, which writes, before it was read. Nothing asked whether a slow store was alive.

## Fix
A store is claimed just before a write. A request that takes over a second is given up if the store does not give its label either. A listing keeps no name that is too long for an object, and `..` is resolved.

## Test
`an_empty_store_is_filled_from_one_that_is_full`, `a_store_that_hangs_does_not_hold_up_the_filling_of_another` and `a_folder_may_be_named_through_a_parent`. The long names have none.

## Cost
Two more small requests for each write of an object.
