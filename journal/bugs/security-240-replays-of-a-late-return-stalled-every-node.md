# security-240: One member's replays of a 64th return stalled every node

**Status:** Fixed.

**Found by:** a model that tested 45a28ac3 from outside.

## How it showed
A member resent a payment's last return in bursts of 12,000 at each node. Another member made 29 to 80 transfers in 15 s, and waited for up to 4 s. Leaders changed dozens of times.

## Cause
The replay looks up every earlier step, which is about 130 messages of the node to itself. It needs no log and no disk, so it ended within the loop that delivers those, and the loop then
started the next. One poll did the whole queue, and the node fell silent. The fair queue counted each replay as one small call.

## Fix
A node handles at most 8,192 such messages between two full polls. And a call that gets more responses than its kind should uses up further turns of its member's queue, whatever its kind.
Under the same flood, on a busy machine, the other member's slowest transfer took 0.21 s, and no leader changed.

## Tests
`flood_of_replays_does_not_take_one_whole_poll` and `a_member_whose_call_took_many_responses_sits_out_as_many_turns`.

## Cost
None was measured. A late return still takes a lookup for each earlier step.
