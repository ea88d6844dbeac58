# liveness-55: Catching up starved on a link that had become longer or uneven

**Status:** Fixed.

**Found by:** A model that reviewed the budget for catching up.

## How it showed

A learner or a whole site returned over a link whose round trip had grown by 3 ms, as after a change of route, or that had 6 ms of jitter. It then fell further behind for as long as the load lasted.
The table has the seconds that a site took to make up ten seconds of log, in the replication crate's simulated world.

| Longer by | Jitter | Before | After |
|---|---|---|---|
| 0 | 0 | 1.0 | 1.0 |
| 3 ms | 1 ms | Further behind after 30 | 4.2 |
| 5 ms | 0 | Half way after 30 | 3.5 |
| 10 ms | 2 ms | Further behind after 30 | 3.4 |
| 0 | 6 ms | A third of the way after 30 | 8.2 |
| 0 | 25 ms | Further behind after 30 | 3.6 |

## Cause

The budget took any delay above the least ever seen for its own queue, and then did not even cover the growth of the log. The least delay drifted up only after 100 congested ticks in a row. One lucky heartbeat ended the drift, so it stopped where nearly every tick still counted as congested.

## Fix

A budget that has stayed near its least for a second pauses for 0.6 s, as BBR does to measure a path. The delay that remains is not of its making, and is tolerated for as long as it recurs.

The first version kept that tolerance until catching up had ended. Once a passing delay of 30 ms had gone, catching up then built a queue of 65 ms in its place.

## Tests

`catching_up_ends_on_a_link_that_has_become_longer_or_uneven` and `catching_up_does_not_take_the_place_of_a_delay_that_has_gone`.
