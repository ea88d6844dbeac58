# 85 A review and a model of early acknowledgement

**Status:** A report. It reviews [35](../decisions/35-acknowledge-after-one-raft-round.md).

- A reviewing model who had not written early acknowledgement checked it against eight other features, and found no fault.
- A temporary model with deposed leaders made 1.6 million decisions in 150,000 runs, and broke no promise.
- The model did fail when each of five rules was removed. No code changed.

## The problem
Reading had just found bugs wherever two features meet ([71](71-review-of-replica-moves.md), [83](83-review-of-the-grant-and-unsafe-recovery.md),
[84](84-review-of-storage-after-unsafe-recovery.md)). So someone who had not written the [one-round commit](../decisions/35-acknowledge-after-one-raft-round.md) asked how its early
answer could be contradicted or missed. **Nothing was found, and no code changed.**

## By reading alone
| It meets | Why the answer stands |
|---|---|
| A hand-over | The leader's memory is tied to its term, and its backlog commits in order or not at all |
| A ledger that is lent out | There is no leader until it is back, and work waits |
| A lookup or a statement | A lookup waits for the open claim. A statement reads first, and then waits for all that is in hand |
| A verify's mark | It is about committed credits only, and an early answer commits nothing |
| A replica that leaves and returns | Origins belong to the gateway, which stays. Lookups are counted out before a release |
| Rounds of reads numbered for the whole node | The node only compares them. A group's next round is at least the number that it handed out |
| An override | A vote's cause is noted before it is foreseen, and work and answers of another era are dropped |
| A call refused because its turn is late | `overloaded` does not say that the call was never started |

## By a throwaway model
The simulator seldom keeps a deposed leader alive, or a balance near its ceiling. A model drove the real `ledger` without Raft: one to
three partitions, three accounts, twelve transfers, every kind of change, cut-offs and backups. A leader could be deposed at any step,
leave any part of its log to its heir, and go on taking deliveries for ever.

150,000 runs made 1.6 million rulings. Of those, 472,000 were told early, 52,000 of them by deposed leaders. It checked 7 million reads
and revived 2.8 million backups, and no promise was broken. On earlier versions of the model we removed five rules in turn:

| Removed | Failed by seed |
|---|---|
| Nothing is foreseen beyond an echo | 16 |
| A deposed leader drops a delivery that is ahead of it | 76 |
| A backup's cut has received all that its first had sent | 84 |
| A new leader holds reads and debits back | 90 |
| A huge credit waits for a fence | 266 |

It is not kept. It copies the node's rules for a new leader, so it would not notice if those changed.

## What we got wrong
The model first demanded that a leader which has caught up has logged every answered ruling, and that failed. A deposed leader may
still tell a *decline* from beyond an echo: 157 times in those runs, and never a settlement. It moves no money, the log makes the
same ruling, and backups held it.

## Left as it is
- A call that was started, and went back in line when a leader changed, can get `overloaded` and still take effect. That is lawful for any `retry`.
- An override that gives up commits may give up an account's place on the expected list, while both votes survive. Until the new leader's
  fence closes, a read could then lack a credit that goes on to settle. We only read this; it is within the loss that the operator accepts.
