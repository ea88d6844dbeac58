# replication-1161: A standby's machine that is empty or behind ends the wait after a full stop

**Status:** Open.

**Found by:** A model that tested the standby on real processes ([1160](../reports/1160-breaking-the-standby-and-proved-losses.md)).

## How it showed
1. An account paid all that it had, and the standby's three machines stored that.
2. All three stopped, and one was emptied and started. Every disk of the ledger went back to before the payment.
3. The ledger resumed, and the account paid the same money again.
4. The other two machines were started. They found the other history, and the ledger stopped.

## Cause
The wait ends half a second after the first report, unless a report is ahead of the ledger. A node does not know which machines of the standby have had a cut, so it cannot wait for those.

## What a fix must weigh
[1080](../decisions/1080-a-feed-cursor-proves-a-loss.md) lets an empty machine end the wait, or a full stop would last as long as the standby's first copy. Waiting for every machine would stop the ledger for one that is dead or was never started.
No fix has been tried, and no test shows it.
