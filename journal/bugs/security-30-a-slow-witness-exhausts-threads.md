# security-30: A false witness could tie up any number of a data node's threads

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
The witness's key made 150 links to a1, one after the other, while its address answered each connection with a byte every 50 ms. A minute later a1 still had at least 75 threads waiting.
A node that cannot start a thread stops, although the test did not go that far.

## Cause
Whenever a link from a peer ends, its thread dials that peer to see whether it runs. Each read has a timeout, but the whole exchange has none. The threads of a survey are no different.

## Fix
A node keeps at most 64 unfinished connections to the witness, and closes the oldest beyond that. A deadline would have bounded only the time, and not the number.

## Tests
`revocation::a_false_witness_that_answers_slowly_ties_up_few_threads` failed without the fix.

## Cost
One more file descriptor during each exchange with the witness.

## Review
A second model read the fix and found nothing: only a node's own connections to the witness count, so a stranger cannot take their places, and 24 honest machines should stay below the limit.
