# 54 Share a node by fair queueing, with no default quota

**Status:** Current. [64](64-shed-calls-queued-for-500-ms.md) adds a bound on the time that a call may wait, and [111](111-batches-are-independent-and-chains-keep-order.md) removes `any_order`.

- One member could fill a gateway's queue, and no default rate limit suits members whose sizes differ by a factor of 140.
- Members now take turns, and a member is refused only when it holds several times the capacity that is still free.
- On a quiet machine, with one member offering 200,000 lookups a second, the other members' p99 was 14.9 ms.

## The problem
One member could fill a gateway's queue, and everyone waited behind it. But the largest member is 140 times the smallest, and a
load test may send everything through one node under one certificate. Any default rate would be too low for somebody honest.

## Options
| | Why not |
|---|---|
| A token bucket for each member, by default | No number fits. Kept for operators to set. |
| An equal share of the queue | Refuses a large member while the node is idle. |
| Refuse whoever is over its share, once calls have to wait | Refuses an honest burst that would have been served in a few milliseconds. |
| **Take turns, and refuse only a caller that holds several times the free room** | |

The last rule is the dynamic threshold of network switches (Choudhury and Hahne, 1998). It needs two counters, no clock and no
count of who is active, and it is checked at the port, so a refused call never reaches the deciding thread.

## Turns were not enough
All figures here were taken while other work kept the 32 cores at a load of 35 to 70. Compare them only with their neighbours.

**At the port.** Tokio is fair to tasks, and every HTTP/2 request is one. One member kept 6,400 requests in hand at a node, while
another sent one lookup at a time (one run of 4 s in each cell, but two before the change; in ms):

| The flood | The other's p50 / p99, a task for each request | A task for each caller and thread |
|---|---|---|
| none | 3.9 / 9.3 and 4.9 / 9.0 | 5.2 / 10.1 |
| lookups | 8.9 / 45 and 17 / 182 | 5.6 / 11.5 |
| a path that does not exist | 51 / 152 and 21 / 247 | 5.4 / 13.6 |

The last row is the one that we had not foreseen: no limit on calls can see it. The flood was served as fast as before.
The port with a task for each request is in commit `e9cfb10`.

**In the cluster.** A call that starts on time still shares the leaders with the flood's running calls. Our first version let a caller
run 256 reads at each gateway (`84929b5`). With `bench --rate 40000 --accounts 1000000 --seconds 12 --flood 200000`:

| Reads that one caller may run | The others' p50, ms | Their p99 | Lookups served a second |
|---|---|---|---|
| no flood | 10.1, 14.0, 8.7 | 31, 35, 50 | |
| 256 | 26.7, 21.8 | 78, 63 | 101,000, 116,000 |
| **64** | 32.2, 15.7 | 83, 51 | 24,000, 41,000 |
| 16 | 16.3, 16.6 | 38, 47 | 12,000, 12,000 |

Nearly all the rest got `rate_limited`, and no transfer had to be sent again. **These runs do not show that the others stay under 20 ms.**
The machine was too busy to meet that with no flood at all, and the flood's own threads competed with the nodes. Nor do they
tell 64 from 256. We took 64, while others are paying, because it is a quarter of the extra work and still serves an honest reader
thousands a second; 16 did better here, and is the thing to try if a quiet run misses. One earlier run at a load of 35, with 256 and with the
largest member flooding, had a p99 of 47 ms against 26.

A flood of *transfers* has no such bound, since it cannot be told from a large member's busy day. It waits behind itself, but it can
keep the cluster working flat out. That is what the operators' rates are for.

## The payroll stays slow
A JSON batch of 1,000 debits of one account takes 6.1 to 6.2 s (three runs), down from 8.7 only because a commit is now one round.
1,000 that share nothing take 18 ms. We looked for a way to keep "each on its own, in order", and built none:
- **Read the balance, and if the sum fits, send all at once.** Another debit can land in between. Then an early item is declined, for
  ever, while later ones settle.
- **Send the reservations in order, in one entry.** A debit that has to wait is passed by smaller ones, and a lost message is sent
  again in any order.
- **Reserve the whole run or none of it, and fall back if it does not fit.** This looks right for the outcomes. But it is a new command in the
  ledger for one shape of request, and the statement would show the run in the order in which it ended.

So the order stays, unless the sender waives it with `any_order`. The same payroll then took 23 to 31 ms, against 6.8 and 7.4 s
in order on the same busy machine.

## On a quiet machine
One run of `meridian bench --flood 200000 --seconds 20` at `6e26038`: the others' p99 was 14.9 ms, and 22.3 in the worst 10 s. The flooding member
was served 64,000 lookups a second.
