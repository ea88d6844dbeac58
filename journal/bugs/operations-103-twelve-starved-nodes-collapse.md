# operations-103: Twelve nodes that share too few cores collapse in an overload

**Status:** The elections are fixed. On a quiet machine the collapse no longer shows, and on one that other work starves the rate is still low. It costs time, and no run that finished gave a wrong answer.

**Found by:** `meridian bench --machines 6 --rate 250000`, on one busy 32-core machine.

## How it shows
The cluster answers 58,000 to 79,000 transfers a second, and holds elections. While the host withheld 40% of the cores, it answered under 10,000 in some seconds.
Twelve separate machines did not collapse. With one core each they answered 160,000 of 500,000, but also held 20 and 32 elections.

## Cause
Threads wait so long for a core that commits and heartbeats are late. The gateways take that for a slow disk and admit more calls, and start the late ones again.
[Decision 312](../decisions/312-what-held-twelve-machines-back.md#what-remains) has the trace, and the next step.

## Changes so far
Each cuts one step of that loop. Six nodes collapsed too, probably by the same one.
- The part of a commit's time that the node's own late ticks explain earns no room in the concurrency limit.
- Overdue calls count against all of that limit but its lower bound.
- A call is started again three times before its deadline, and not seven.

These are three runs of 8 s each, with 500,000 accounts, on a quiet machine with 32 cores. None had an election or a violation.

| Nodes | Offered | Answered at `72b319b8` | With the later check values |
|---|---|---|---|
| 12 | 250,000/s | 207,000 to 248,000 | 247,000 to 248,000 |
| 6 | 600,000/s | 350,000 to 366,000 | 346,000 to 349,000 |

We did not run the code from before the changes there, so the quiet machine may deserve the credit. At a load of about 180 on 32 cores, twelve nodes held 12 to 30 elections in 3 s, and answered only 400 to 1,200 of 2,000 a second.
That is no overload of their own, so no limit on calls can cure it. `meridian drill overload` has yet to be run at full size.

## The elections
A heartbeat's round trip passes about eight threads. If each waits 30 ms for a core, a healthy peer counts as dead. The failure timeout now [follows the stalls that most nodes share](../decisions/614-the-failure-timeout-follows-shared-stalls.md).

## Tests
`machines_that_starve_for_longer_than_the_failure_timeout_remove_nothing` failed 6 of 6 runs without that.
`commits_that_are_late_because_this_node_stalls_earn_no_room` and `overdue_calls_count_against_all_of_the_limit_but_its_lower_bound` test the changes. The simulator's starved machines do not slow down with the work that they are given.
So the collapse has only [a long run](../../CONTRIBUTING.md#build-and-test), `starved_nodes_keep_half_their_rate_in_an_overload`, which is expected to fail. On two cores, which the load shared, twelve nodes answered 3,663 of 4,000 a second, and 155 of 60,000.
