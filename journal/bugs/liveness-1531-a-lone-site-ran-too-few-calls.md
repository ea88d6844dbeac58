# liveness-1531: A lone site ran too few calls at a time

**Status:** Fixed.

**How it showed.** In `meridian drill site-loss --confirmed`, holds had a p99 of 4.4 s, while posts took 74 ms and no thread was full. [1203](../reports/1203-the-redesigned-node-at-full-size.md) suspected the API's three threads.

**Cause.** A gateway runs about as many calls as it has finished in 20 ms, and more only while commits are late. A lone site's commits wait for the witness, which does not count as late. Its calls took 28 ms, so the limit stayed near
its lower bound of 1,280, and posts went first.

**Fix.** The calls that arrive during four round trips to the witness are allowed on top. Each row is one run of that drill at 40,000 a second, with a million accounts and `--seconds 10`, on 32 idle cores.

| | Holds: p50; p99 of the worst 10 s, ms | Attempts retried | Hold to the feed, p99, ms |
|---|---|---|---|
| Before | 29.3; 5,622 | 581,663 | 4,693 |
| A lower bound of 4,096 | 28.6; 87 | 662 | 353 |
| ... and a thread for the gateway, and feeds every 8 ms | 28.2; 87 | 833 | 339 |
| **The allowance,** with the changes of [1530](../decisions/1530-leave-cpu-for-the-surge.md) | 28.9; 82 | 481 | 212 |

A higher lower bound would lengthen every overload's queues, with both sites too. No prompt bank's hold expired in any run. The lone site now carries the rate, but is far from 20 ms.

**Test.** `a_lone_site_has_room_for_the_calls_that_wait_for_the_witness`.

**Cost.** In an overload of a lone site, a running call shares the cluster with up to 40 ms more of other calls (calculated).
