# liveness-38: A long queue into one machine can stop the ledger

**Status:** Open. No fix was kept, and no answer is wrong.

**Found by:** A testing model who reviewed the fix of [operations-86](operations-86-a-congested-link-falsifies-the-time-to-resend-from.md), on real processes.

## How it showed
With a queue of 5 s into a2, the death of a1 stopped the ledger for 35 s, before that fix as well as after it. In two other runs, a queue into a1 left the ledger without a usable leader, once until the link was repaired 30 s later.
A congested link between the sites causes no failover either.

## Cause
A late peer still counts as alive. So it keeps its vote and its leadership, the witness sees no reason for a grant, and candidates wait for each other in proportion to the longest round trip.

## Fix
None. A limit on the candidates' wait did not help. Treating a late peer as down would, but it would also drop the messages of a replica that catches up over a thin link.
The status names the late nodes, and [the runbook](../../docs/runbook.md#meridianunavailable) says to stop such a node or evict a site. Stopping a2 ended the wait in 3 s.

## Tests
`the_others_serve_although_the_leader_is_behind_a_long_queue` is expected to fail.
