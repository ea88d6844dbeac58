# liveness-28: A machine that was cut off from the other site held its calls for a second

**Status:** Fixed.

**Found by:** A testing model of the clients, on real processes.

## How it showed
The leaders were in site A, and b3 was cut off from that site, or only from a1. Each call at b3 hung for 1.01 s while the other nodes served. The promise is `retry` after 150 ms.

## Cause
A node that has lost its leader holds its calls for a second, because an election usually ends sooner. Here the other replicas still followed the leader, so no election came.

## Fix
A node refuses its calls once the last leader has not answered it for the failure timeout, if a replica in its own site reports a fresh answer from that leader. The report and the answer are each
at most half a failure timeout old, so a leader that has died does not meet this test, and calls are still held during a failover. Only the route changes, which is a hint to the gateway. Nothing that votes or commits reads it.

## Tests
`a_machine_that_alone_has_lost_the_leader_does_not_wait_for_an_election` fails without the fix. `calls_are_held_while_a_failed_leader_is_replaced` guards the other side.
On processes, the longest transfer now takes 0.13 s.

## Cost
If the leader is cut off from only some of a site's replicas and is then replaced, those nodes answer `retry` during the election, where they used to hold the calls. A node that is cut off logs `unavailable` after 130 ms instead of a second.

## Review
A testing model who did not write the fix froze, killed, stopped and restarted the leader with the sites 30 ms apart. A leader that stayed away caused no refusal, and nor did a follower's short freezes.
One that returned during the election did, which is [liveness-30](liveness-30-a-returning-leader-causes-refusals.md).
