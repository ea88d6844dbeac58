# operations-49: Fallbacks outlasted a grant that was closed but not released, and a recovery went back to them

**Status:** Fixed.

## How it showed
The author of [operations-43](operations-43-a-recovery-ends-an-outage-too-early.md) suspected it, and two scripts showed it. Site B caught up after an outage, and every partition committed
its `Close`. The witness died or was cut off before it could release the grant, and both sites went on to commit transfers. Site B then fell behind again, and site A was lost while B caught up.
Every disk of site B was intact, and yet the recovery went back to the first outage, and lost all that both sites had saved since. The verdict warned of a loss.

## Cause
A node deleted its fallbacks only when it heard of a release, or of a grant that began a new outage. There were two ways to get a new grant within the old outage. A recovery continues the outage
of any grant that is not released. And a witness that comes back renews the grant if it reaches only machines that do not hold every partition, because it cannot see every `Close`.
A fallback is never replaced within one outage, so the old ones stayed.

## Fix
A data node takes the outage to be over once its own and its peers' statuses show that every partition has committed the `Close` of its grant. That is the evidence on which the witness
releases a grant. The node deletes its fallbacks, and makes new ones under the next grant, whatever outage that names.

A `Close` can also commit in one site, under a renewed grant. That does not mislead a node, because the heartbeat that reports it carries the renewed grant, whose number is higher.

We considered mending the recovery's plan instead, but that would have left the witness's renewal.

A node that dies between the last `Close` and the next heartbeat can still keep its old fallbacks. That matters only for a transfer which committed in that moment, and which no other
replica in its site had. The witness had not released the grant then, so the status still showed one site serving. We found that by reading, and have no test of it.

## Tests
Without the fix, the scripts `holder_is_lost_after_a_recovery_of_a_grant_that_was_closed_but_not_released` and `holder_is_lost_after_the_witness_has_renewed_a_closed_grant` each lost entries
that both sites had saved in 6 of 6 runs. With it they passed 12 of 12. We ran nothing on real processes.

A third script killed the witness, and started it again once site B had died. It showed nothing, because a witness that has restarted gave no grant while site B was down.

## Cost
Each poll of a node looks at one more field of the statuses. No format changed.

## Review
The engineer who proved it wrote the fix. Nobody else has read it yet.
