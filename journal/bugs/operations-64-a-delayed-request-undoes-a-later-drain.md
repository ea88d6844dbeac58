# operations-64: A delayed request of an earlier command undid a later rate limit or drain, at every node

**Status:** Fixed.

**Found by:** A testing model of the clients, on real processes.

## How it showed
The request of `drain a2 --undo` was held up on its way to b3, and the command succeeded without that node. `drain a2` then succeeded too. When the first request arrived, a2 went back into service. A rate limit was lost in the same way, in 6 of 6 runs in all.

## Cause
Each node stamped a change when it arrived. So one command was seven writes, and a late one was the newest.

## Fix
The command reads the nodes' policies, and gives its change one time, `at_ms`, which is later than all that it has read. A node keeps any later change, and then answers `order_refused`.
A direct `POST /v1/policy` may give that field too. Without it, the last to arrive still wins.

## Tests
`a_delayed_request_of_an_earlier_command_undoes_no_later_one` failed without the fix. The testing model's script no longer shows the bug.

## Cost
`limits`, `drain` and `evict` make one more round of requests, so a silent node delays them twice. The amendment has a new optional field.

## Review
A testing model who did not write the fix ran the first script again for a limit and for a drain, and drained and undrained a node from hosts whose clocks were an hour ahead and behind. With one node paused, a drain took 6.8 s.
The fix brought [operations-70](operations-70-an-absurd-time-keeps-changes-from-being-undone.md), which is fixed.
