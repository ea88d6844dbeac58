# 2121 No hold is granted that its payee would see too late

**Status:** Current.

## The problem

A faster catch-up only moves the threshold. With less CPU or more load a feed can still fall behind, and the ledger went on granting holds that then expired unseen. An expiry fails a payment for good, where `retry` only delays it.

But a refusal must not be one bank's way to stop its own incoming payments, or the result of an ordinary replay of its history.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Which of a bank's feeds counts? | The furthest place that any has reached, at any node. It is remembered after that feed has gone, and a node that has restarted is [reminded](../bugs/liveness-2122-a-replay-refused-holds-at-a-restarted-node.md) | The most current of the open feeds. A replay would become that whenever the main feed reconnected |
| Whose fault is the lag? | The ledger's, if the connection has waited for its client less than half of the time | The share of time that a call was in flight. A starved API thread would have been blamed on the reader |
| How late is too late? | A quarter of the hold's own time, and at least half a second | A fixed time. It would refuse a card's hold of a week |
| Who refuses? | The payer's gateway, from what all nodes report ten times a second | The ledger. Lags are not deterministic, and a logged refusal costs as much as a hold |
| With which reason? | `overloaded`, which every client retries | A new reason. Older clients would not know it |

A single hold is refused where execution checks its offer, in one trip. An ordered batch, an operator's hold, or one whose payee is on another machine is held where every command passes, until a read has shown the payee's member. A batch is refused whole. A repetition gets its stored answer first.

## What it costs

- A new message between data nodes, so it begins with the switch to version 10. Before that no hold is refused: without the others' reports, a node would take a replay for the bank's only feed.
- A new stream counts as a slow reader's for its first second, since buffers hide the difference for about that long.
- A bank whose only feed starts again from an old cursor, after every node has restarted, gets no short holds until it has caught up. It could not have seen them.
- A feed that gets no page at all for two seconds counts as silent. The turns of [2120](2120-a-feed-catches-up-many-pages-at-a-time.md) are there to make that rare.
