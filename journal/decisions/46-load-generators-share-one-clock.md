# 46 Several load generators share one workload and one clock

**Status:** Current.

- One machine cannot load a large cluster, but the checker needs one timeline and the workload needs one hot account.
- Each generator draws its own stream over the same accounts, and asks the first generator for the time every millisecond.
- Each attempt's interval is widened to those timestamps, so a reported violation is real, but an answer that is only slightly stale can go unseen.

One machine cannot keep a large cluster busy: at 160,000/s from two or three generators, a round trip *between the generators*
already took about 10 ms, so we were timing their network. But the checker needs one clock, and the workload one hot account.

## Sharing the work
| Option | |
|---|---|
| Each generator has its own accounts, and its own check | No clocks to join. But twelve generators make twelve lukewarm accounts, and the hardest part of the workload is gone. Not built. |
| Each draws the whole stream and sends a part | Every generator pays for the whole rate. Not built. |
| **Each draws its own Poisson stream on the same accounts** | The hot accounts follow from the shared seed and the time. Kept. |

That the share is kept is measured, not assumed: `hot_debit_share` and `hot_credit_share` count the commonest account in a sample
of the decided transfers of all generators. With twelve of them they were 15% and 25%, to within half a point.

## Joining the clocks
| Option | |
|---|---|
| Wall clocks, with a margin | Our test machines agree only to tens of milliseconds, which is longer than a transfer. A smaller margin raises false alarms. |
| Measure the offset before and after, and bound the drift | Sound only if the bound holds, and a virtual machine's clock can jump. |
| **Ask the first generator for the time, every millisecond** | What was sent after an answer was sent after the time in it, and likewise backwards. It assumes only that no clock runs back. Kept. |

Each attempt is widened to the stamps around it, never narrowed, so a violation is still a proof. Latencies are taken on each
generator's own clock and are not affected.

**What the checker then cannot see** is an answer that is stale by less than the widening: a read that misses a transfer acknowledged
just before it, or a decline that overlooks such a credit. The widening is reported with each run. Its p99 was 1.0 ms on one machine,
and 4 to 50 ms on our slow test network short of overload, which is as long as a transfer. Nothing that does not depend on time is
lost: two outcomes for an ID, a settled transfer that is missing at the end, or a sum that has drifted. The first generator's own attempts
are exact, and so is a run with one generator, which remains the test of P4 and P6.

A run that loses a generator has no verdict at all, since a missing transfer looks like money from nowhere.

## Left as it is
The others keep their attempts in memory until the end, as the checker does. In the 30-minute run the widening's p99 was 7 s (its
median 5 ms): the stamps stalled, probably behind that list each time it was copied to grow. The connection between generators is
plain TCP. Drills use one generator.
