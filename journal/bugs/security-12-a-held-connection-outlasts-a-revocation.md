# security-12: A connection that a thief held open outlasted the revocation

**Status:** Partly fixed. The node that fetches a checkpoint does not ask again about its source.

## How it showed
A review of the fix of security-1 found it by reading. With a1's key, a test opened a state transfer to b3 and asked for nothing. It also began an exchange of
policies, and sent a space every 50 ms. Then b3 was cut off, and `certs revoke` succeeded. Afterwards b3 answered the first request for a checkpoint's header, and took the thief's policy.

## Cause
A node asked about a certificate once, as the connection began. Only a link was given up when the node lost touch.

## Fix
Both kinds of connection read through `contact::Wary`. It asks again if anything arrives over 500 ms after the last check, which also covers a pause during a handshake.
A request that came before the revocation is still answered in full.

## Tests
`revocation::a_connection_that_was_begun_before_a_revocation_is_not_finished_after_it`. Without the fix both connections were served.

## Cost
A node without a leader may need up to 400 ms more for a request of a state transfer, and ends the transfer if it reaches no third node. Speed was not measured.

## Review
A second engineer read that only the serving side of a state transfer reads through `Wary`. `Host::dial` checks the source's certificate once, and `Peers::connect` returns
a stream that knows only of the revocations that reach this node. So a thief who trickles a checkpoint to a node that is cut off could finish after `certs revoke`
has succeeded. This was not run, and has neither a test nor a fix yet.
