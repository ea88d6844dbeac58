# liveness-40: A call overtakes a drain or a stop

**Status:** Fixed.

**Found by:** Two of the simulator's scripts, on every seed, after [the node was split](../decisions/187-a-node-is-two-stages.md). No release had it.

## How it showed

A node took a call that arrived just after it was drained or told to stop. The call was answered rightly.

## Cause

The drain went to replication and the call to execution, which heard of the drain only with its next view.

## Fix

A stop and a drain go by way of execution, which holds later inputs back until a view shows them. That first held revocations back too, which was security-66.

## Tests

The scripts `drained_site_takes_no_call_while_it_hands_over` and `stopping_node_answers_the_calls_that_it_holds`.
