# membership-12: A false witness could stop every commit by making one claim after another

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In a scenario, all six data nodes were healthy, and each got a heartbeat with a new claim of the witness every 250 microseconds. In 200 ms, no partition committed
anything.

## Cause
A node drops a peer's Raft message if the peer knew a claim that its heartbeats have not yet reported. A node that learnt a claim sent a heartbeat at the end of that
iteration, but behind the acknowledgements from the same iteration. So those were lost, and the witness could bring that about in every iteration.

## Fix
Heartbeats that report a new claim go ahead of everything that is queued.

## Tests
`the_witness_cannot_stop_the_ledger_with_ever_new_claims` failed without the fix, with no commit in any group. It was not tried on real processes.

## Cost
None. Each such claim still costs every data node a write and a round of heartbeats, which is one way to flood a node: see "A false witness" in docs/security.md.

## Review
A second model reviewed it by reading only, and found no fault. Only heartbeats move ahead in the queue, and the network may reorder those anyway.
