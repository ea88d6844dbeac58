# security-12: A connection that a thief held open outlasted the revocation

**Status:** Fixed.

**Found by:** The reviewing model of an earlier fix.

## How it showed
A review of the fix of security-1 found it by reading. With a1's key, a test opened a state transfer to b3 and asked for nothing. It also began an exchange of
policies, and sent a space every 50 ms. Then b3 was cut off, and `certs revoke` succeeded. Afterwards b3 answered the first request for a checkpoint's header, and took the thief's policy.

## Cause
A node asked about a certificate once, as the connection began.

## Fix
A first fix asked the other nodes again if anything arrived over 500 ms after the last check. It left out the node that fetches a checkpoint.

Now the revocation does not succeed until the node has saved it (security-1). Every connection to a peer, in either direction, reads and writes through one
`RevocationGuard`, which then refuses (security-17). The timer is deleted.

## Tests
`revocation::a_connection_that_was_begun_before_a_revocation_is_not_finished_after_it` failed under the timed rule, because the command succeeded during the cut.
`link::tests::a_socket_carries_nothing_after_a_revocation_although_nobody_has_shut_it_down_yet` covers the guard. No test plays a thief who serves a checkpoint.

## Cost
That of security-1.

## Review
A second model read the fetch of a checkpoint, which reads only through the guard, and found no gap. It was not run with a thief.
