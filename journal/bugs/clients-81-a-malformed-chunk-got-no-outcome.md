# clients-81: A transfer with a malformed chunk got no outcome

**Status:** Fixed. No release had it.

**Found by:** [A model's review](../reports/284-a-review-of-the-front-and-the-hot-path.md), by comparing the two fronts.

## How it showed
The answer was a bare `malformed_request`. The API's description promises an `outcome` in a transfer's 400, and the reason `incomplete_body`.

## Cause
The new front forgot the request's head when its body could not be read.

## Fix
The route answers it, as it does a body that is too slow.

## Test
`a_transfer_with_a_malformed_chunk_gets_an_outcome`.
