# clients-152: Under a limit on reads, a stopped batch never got its answers

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
With 500 reads a second and one mistyped debit account in an ordered file of 1,000 rows, every run said that 995 rows "may have been paid", and never named the row.

## Cause
The node looks up each stopped ID. If the limit refused one lookup, it threw all the answers away, and the next attempt began from nothing.

## Fix
The lookups are charged together: if the limit admits one, it admits all, and later reads wait until they are paid for. So are the replays of used IDs.
We did not keep a known prefix and give `retry` to the rest, because a caller that resends only the rest would overtake the refused row. Not charging would let one call buy 1,000 reads.

## Tests
`a_stopped_batch_gets_its_answers_under_a_limit_on_reads_and_is_charged_for_them`.

## Cost
A member can be up to 1,000 reads ahead of its limit at a node. Its reads there then wait, for two seconds at 500 a second.
