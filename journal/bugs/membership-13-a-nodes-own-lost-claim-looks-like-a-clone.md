# membership-13: A claim from a fast clock and a lost disk is taken for a clone's

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In the simulator, a2 started once with its clock half an hour ahead, and only b3 heard of that. a2 then rejoined with the right time and an empty disk, while b3 was away.

- When b3 returned, a2 exited as if it had been cloned.
- If b3 reached only the witness and then died, the witness no longer counted. The status asked for a2 to be restarted, which did not help. Restarting the witness did.

## Cause
The fix of membership-5 caused it. A claim is above those on a lost disk only because it is at least the wall clock. Without that, a node's own earlier claim looked just
like that of a clone which has started since.

## Fix
- An outbid node now exits only on proof that the rival has run since it started: the rival has answered a later heartbeat than one that was addressed to this process.
  It waits 260 ms for that, and otherwise begins restart recovery again above the claim, without exiting. Two live processes that miss the proof take turns 16 times at most.
- A claim that only the witness names is stored, and the next start outbids it. A claim that is over 35 years ahead is not, so a false witness cannot use up the range.

## Tests
`claim_from_a_fast_clock_and_a_lost_disk_does_not_stop_its_node` and `claim_from_a_fast_clock_and_a_lost_disk_does_not_shut_out_the_witness` failed without the fix, with
"a2 has stopped" and "a2 to be restarted". They pass 36 of 36 runs each, as does `claim_from_a_fast_clock_and_a_lost_disk_reaches_a_leader`. Random runs no longer
excuse any node that stops without having been cloned or reverted.

## Cost
The node is out of service for about 300 ms. If only the witness has the claim, the witness stays out until the peer that told it returns, or until an operator restarts the node
as the status asks. A running node must not step down on the witness's word, or a false witness could send them all into a restart recovery that needs its help.

## Review
Running it on a node that was reverted with its memory showed that beginning again was not all that a restart does: see membership-16. By reading, votes and acknowledgements in flight are
dropped at both ends, clones that take turns are as safe as restarts, and the witness cannot make a data node begin again.

A later reviewing model compared the two moved scripts with their originals. One is unchanged. The other asks whether a2 runs, where it asked for a flag. That is as strict, because the simulator no longer restarts such a node,
and fails the run when it stops. The script now also demands that the cluster returns to normal.
