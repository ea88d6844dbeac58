# security-27: A connection that never began HTTP/2 was never closed

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
Two clients chose HTTP/2 in the TLS handshake, and then sent nothing, or half of the preface. Both connections were still open after 330 s, although the limit for a silent
client is 120 s. Each such connection keeps one of its member's 1,024 slots, also if the client's machine has died.

## Cause
hyper starts its pings only once it has the preface, and waits for that without a timeout.

## Fix
The connection is closed if the preface has not come after 120 s.

## Tests
`http::a_client_that_never_begins_http2_is_disconnected`, in the API's tests, moves the node's clock on. Without the fix, the connection stayed open.

## Cost
One more timer for each connection. Speed was not measured.

## Review
A second model read the fix, and found no honest connection that it closes.
