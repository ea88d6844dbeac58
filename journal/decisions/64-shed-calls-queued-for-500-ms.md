# 64 Shed a call that has been queued for 500 ms

**Status:** Current. It refines [12](12-concurrency-limit-at-the-gateway.md) and [54](54-fair-queueing-without-quotas.md).

- Under overload, a call could wait in the gateway's queue until its deadline, and then start with no time left.
- The gateway now answers `retry` to a call that has been queued for 500 ms. Waiting for a leader does not count.
- That cut p99 in the overload drill from about 1.9 s to under 0.7 s, and did not clearly change the throughput.

## The problem
`drill overload` offers 500,000 transfers a second for 5 s. Every run reported two or three attempts that met silence, and we had
[blamed the queues](../reports/43-peak-throughput-on-one-machine.md). But the tail of a queue gives none or thousands, and not two or three every time.

## What we found
**The few silences were the generator's own.** It probes idle nodes, and at the end of a run it hung up on the probes still on their way. In one
run we logged 808 true timeouts, and it counted 809. It now waits for them. The limit is still none, and someone else checked that the test is as strict.

**The 808 were real,** and 138,000 more calls in that run were answered only after about 1.5 s. Logging them made that run worse than most. Reading the gateway with that in hand, we found two faults:
1. A call could wait for its turn until its deadline. In a full line every call then starts with no time left, and its work is wasted.
2. A call that had expired still used up its caller's turn. A member whose line had grown that long was served less than its share, or not at all.

## Options
| | |
|---|---|
| Less room for calls | No one size suits both a laptop and a member's batch of thousands. Not built |
| Newest first | It keeps work useful, but starts a member's transfers in reverse. Not built |
| **Refuse a call that has waited half a second for its turn** | Chosen. The wait for a leader does not count, so a failover refuses nothing |

Alternating, three runs each, on 32 cores of an EPYC. Both sides had the mended generator. The host withheld 5 to 300 s of core time a run.

| | Before | After |
|---|---|---|
| Answered a second in the surge | 83,099, 98,622, 121,225 | 108,729, 90,035, 122,833 |
| p99 over the whole run, ms | 1,932, 1,897, 1,736 | 631, 689, 642 |
| Slowest, ms | 5,097, 4,301, 3,684 | 870, 1,065, 927 |
| Silences | 0, 0, 0 | 0, 0, 0 |
| Calm again after, s | not within the run, 3, 1 | not within the run, 9, 1 |

A member now hears `retry` three times sooner. **The rate did not clearly change,** nor did the way back. In the surge one engine's turns last 40 to 80 ms,
and we take it for the hot creditor's. The drill's aim is 200,000 answers a second, so it still reports a miss on one machine, and we left its default alone.
