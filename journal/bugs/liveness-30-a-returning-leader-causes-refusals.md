# liveness-30: A leader that returned during its own replacement made a healthy machine refuse its calls

**Status:** Fixed.

**Found by:** A testing model who reviewed [liveness-28](liveness-28-a-cut-off-machine-holds-its-calls.md), on real processes. That fix had brought it.

## How it showed
The sites were 30 ms apart, so an election took longer than the failure timeout. The leader was killed and started again at once. In 4 of 12 trials, a healthy machine answered `retry` to the call that it held,
and logged the error `unavailable`. Before liveness-28 it did so in none of 12. A leader that was frozen for 130 to 300 ms had the same effect in 1 of 12. With the sites 1 ms apart, 12 restarts did not show it. No answer was wrong.

## Cause
A node refused its calls if the last leader answered a neighbour and not the node itself. A leader that returns meets that test for a moment, if it reaches the neighbour first.

## Fix
A node forgets the last leader as soon as no neighbour reports a fresh answer from it. So only a leader that has kept answering a neighbour makes it refuse early.

## Tests
`calls_are_held_although_a_failed_leader_returns_to_a_neighbour_first` fails without the fix, both for a restart and for a freeze. On processes, 24 restarts and 24 freezes caused no refusal,
and the case of liveness-28 still took at most 0.14 s.

## Cost
If a machine is cut off from the leader, and all its neighbours also miss the leader for half a failure timeout, it holds its calls for the rest of the second, as it did before liveness-28.

## Review
A testing model who did not write the fix read it, and found no fault. The test fails without the fix. No existing test was changed.

On real processes, with the sites 30 ms apart and a client at every node, the leader was restarted 10 times, and frozen 10 times for between 60 and 300 ms. No other node refused a call.
One machine was then cut off from the leader 9 times: from it alone, from its whole site, in one direction, within the leader's site, and while a neighbour was frozen. Only that machine refused calls, each within 0.14 s.
