# membership-10: A chain that was given up at its deadline was answered one tick later

**Status:** Fixed.

**Found by:** A random run of the simulator.

## How it showed
In a random run, a gateway's clock jumped past a chain's deadline, and the next iteration did not answer the chain.

## Cause
The gateway expired the replies that wait for a ping before it gave up the overdue calls. The chain's partial reply was then held until the next tick.

## Fix
It expires them afterwards.

## Tests
The random run, seed 2005 at the time, failed without the fix and passed with it.
`a_partial_reply_that_would_wait_for_a_ping_is_given_up_at_the_deadline` failed without the fix, with no reply.

## Cost
None.

## Review
A second model added that test and ran it both ways. By reading, no other path holds a reply after the expiry in the same tick.
