# promises-2191: A recovery paid a return that was refused for good

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

## How it showed
A site logged a return just as it was cut off. The other site settled another return, and refused the first with `exceeds_original`. That site and the witness were destroyed. The manual said to answer `nothing` for `invalid`, and the refused return settled.

## Cause
The questions had no word for a final refusal that depends on other requests.

## Fix
A return may be answered with `exceeds_original` or `too_many_returns`, and is then left out. The other final `invalid` reasons follow from the request and its payment alone, so no logged request can have had them.
A plain word `invalid` would be wrong, because a malformed retry gets that answer too, although the first attempt may have settled.

## Tests
`a_return_that_was_refused_for_good_is_left_out`.

## Cost
None. The stored answers have no new kind.
