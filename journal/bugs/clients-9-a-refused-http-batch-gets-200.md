# clients-9: A wholly refused HTTP batch got 200, so the guide's client never failed over

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
During a link cut, a single transfer settled at the other site. A batch was still `retry` after 20 resends to the same node.

## Cause
A batch failed as a whole only for a rate limit, and callers choose another node by the HTTP status.

## Fix
If every well-formed transfer gets `retry`, the status is 503. The body has an outcome and a reason, as for one transfer, and still has the `results`.
`openapi.json` no longer says of that status that nothing was started.

## Tests
`a_batch_that_achieves_nothing_gets_503_so_that_its_sender_tries_another_node` failed without the fix. The other batch tests demanded 200 always, and
now demand 503 exactly when every result is `retry`. The reproduction passes.

## Cost
The status of such a batch changes from 200 to 503.

## Review
A second model read how the status is chosen for a mix of refusals, and found no gap.
