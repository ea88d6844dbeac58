# storage-117: An object whose copies were damaged in different blocks was never mended

**Status:** Fixed.

**Found by:** A model that tested 8eb05ddc from outside.

## How it showed
Each store's copy of one object had one bad block, 200 KB apart. The object counted as lost, and no backup could be taken into a new directory.

## Cause
`Stores::mend` needed one copy that was wholly intact, although each block is sealed for its own place.

## Fix
If no copy is whole, each block is taken from a copy of the right length in which it is authentic. Nothing is written if any store has another authentic block in the same place, because that shows another history.
A read that spans both bad blocks still fails, and has the object mended.

## Test
`copies_that_are_damaged_apart_mend_each_other`.

## Cost
None.
