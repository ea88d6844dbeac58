# ledger-247: The pages of a member's declines went back in time

**Status:** Fixed.

**Found by:** a model that tested 45a28ac3 from outside.

## How it showed
In 5 of 735 listings under load, a page began earlier than the one before it had ended. A reader that resumed from the last time that it saw missed a decline.

## Cause
A page ended where the first partition with more declines did. One that had no more could have been read at an earlier epoch than the others, and get earlier declines afterwards.

## Fix
Each partition says at what time it was read. A page holds back whatever is later than the least of those times, and then has a `next`.

## Tests
`a_page_holds_back_what_a_partition_that_was_read_earlier_could_still_precede`.

## Cost
A reader may need one more page for declines that were made during its call.
