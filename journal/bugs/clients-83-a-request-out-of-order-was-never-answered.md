# clients-83: An HTTP/2 request on a skipped stream was never answered

**Status:** Fixed. No release had it.

**Found by:** `h2spec`. [A model's review](../reports/284-a-review-of-the-front-and-the-hot-path.md) judged that it matters.

## How it showed
A client whose threads send their streams out of order breaks the protocol. It got no error, and waited for its own timeout.

## Cause
Nothing is remembered of a stream that has ended, so every frame below the newest stream was taken to be late.

## Fix
Such a head ends the connection if it has a `:method`. Late trailers have none, and are still dropped.

## Test
`a_request_on_a_stream_that_was_skipped_ends_the_connection_and_late_trailers_do_not`.
