# membership-13: A claim from a fast clock and a lost disk is taken for a clone's

**Status:** Open. Nothing is lost, but a healthy node or the witness is out of service until an operator restarts it.

## How it showed
In the simulator, a2 started once with its clock half an hour ahead, and only b3 heard of that. a2 then rejoined with the right time and an empty disk, while b3 was away.

- When b3 returned, a2 exited as if it had been cloned.
- If b3 reached only the witness and then died, the witness no longer counted. The status asked for a2 to be restarted, which did not help. Restarting the witness did.

## Cause
The fix of membership-5 caused it. A claim is above those on a lost disk only because it is at least the wall clock. Without that, a node's own earlier claim looks just
like that of a clone which has started since.

## Fix
None. Two ways were considered, and not tried. An outbid node could start again by itself, which is safe, but a clone and its original would then take turns for ever.
A node could outbid the claim that the witness names, but a false witness could then use up the range of the claims. The runbook has the way out.

## Tests
`claim_from_a_fast_clock_and_a_lost_disk_does_not_stop_its_node` and `claim_from_a_fast_clock_and_a_lost_disk_does_not_shut_out_the_witness` are expected to fail.
Random runs excuse the first case, and start the node again, if it has had a bad disk and one of its starts read the wall clock no later than an earlier start did.
Remove that excuse, in `exit_if_stopped`, with the bug.

## Cost
None.
