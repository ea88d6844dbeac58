# 1082 A leader probes the other site only for a step that is nearly due

## The problem
A leader that was suspended or reverted with both its clocks settled a payment 300 ms after its deadline ([replication-531](../bugs/replication-531-what-a-copy-can-still-do.md)).
[Decision 790](790-a-leader-probes-a-peers-clock.md) probed a neighbour before every call, and was undone: it cost 1.5 ms, failed two scripts about bad links, and a slow neighbour vouched for the leader.

## The choice
Only a deadline or an expiry makes lost time matter, and a longer loss than a second is noticed anyway. So a batch waits only if it has a step within 2 s of either, and it can then afford the other site.
A lone site already held such steps for the witness, and the same queue now serves both.

| Rule | Why |
|---|---|
| Two answers are needed, or one if only one node is heard | One dead node delays nothing |
| The earlier of the two counts | One fast clock causes no doubt |
| An answer that differs by over 2 s is ignored | One slow clock hides nothing |
| A later time there widens the leader's doubt | The step gets `retry`, and is declined once the leader has caught up |

Our first idea was to let the answers replace the old readings. The stale readings of the leader's own site would have outvoted them.

## The cost
One round trip between the sites for such a step, and for the transfers in its gateway's batch. Nothing else waits, and no probe is sent otherwise. We did not measure it.

## What remains
A payment that is under 50 ms late can settle, as synchronized clocks may differ by that. So can a later one if a clock of the other site is behind by about the time that was lost.
A plain transfer still gets the early time. Closing that is decision 790 again.
