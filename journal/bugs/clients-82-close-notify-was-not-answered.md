# clients-82: A client's `close_notify` was not answered

**Status:** Fixed. No release had it.

**Found by:** [A model's review](../reports/284-a-review-of-the-front-and-the-hot-path.md), by comparing the two fronts.

## How it showed
Python's `SSLSocket.unwrap` raised `SSLEOFError` at the end of a healthy connection.

## Cause
The new front dropped the socket when its client had ended, without ending TLS.

## Fix
It sends its own `close_notify` then, if the socket takes that at once.

## Test
`a_client_that_ends_tls_in_good_order_is_answered_in_kind`.
