# promises-404: A recovery made an opening that had been refused, and a payment reached another member

**Status:** Fixed.

**Found by:** A model acting as a tester, on e716f058.

## How it showed
Site A logged an opening of account 77 for member 3, and was cut off. Site B opened 77 for member 2, refused the retry, and was lost with the witness. The recovery opened it for member 3, who then got member 2's resent payment.

## Cause
We held that an opening has no final refusal. But a number is taken for good. An operator's openings were not even listed as doubtful.

## Fix
Both kinds are listed and asked about. One that had found its number taken is left out.

## Tests
`an_opening_that_found_its_number_taken_does_not_take_it`, and the tester's script on real processes.

## Cost
A disaster during an import can bring many thousands of questions. Only the refusals are stored.
