# liveness-38: A long queue into one machine can stop the ledger

**Status:** Fixed. No answer was wrong.

**Found by:** A testing model who reviewed the fix of [operations-86](operations-86-a-congested-link-falsifies-the-time-to-resend-from.md), on real processes.

## How it showed
With a queue of 5 s into a2, the death of a1 stopped the ledger for 35 s, before that fix as well as after it. In two other runs, a queue into a1 left the ledger without a usable leader, once until the link was repaired 30 s later.
A congested link between the sites causes no failover either.

## Cause
A late peer still counts as alive. So it keeps its vote and its leadership, the witness sees no reason for a grant, and candidates wait for each other in proportion to the longest round trip.

## Fix
A limit on the candidates' wait did not help. Treating a late peer as down would also drop the messages of a replica that catches up over a thin link.
In [the judgement of health](../decisions/193-one-judgement-of-health.md), a node behind a queue sidelines itself long before it is late, and a congested link gets a site evicted. No election waits for a node that is both sidelined and late, or for the evicted site.

## Tests
`the_others_serve_although_the_leader_is_behind_a_long_queue` failed before, and is unchanged. `machine_behind_a_growing_queue_is_sidelined` and `queue_between_the_sites_grows_until_one_is_evicted` limit the cost.
