# 591 A rate limit lets every batch end

## Problem
Under a limit below 1,000 a second, a batch that was resent whole spent the limit on its replays, and never ended ([clients-36](../bugs/clients-36-an-ordered-batch-passes-a-row-in-doubt.md)).
A stopped batch's lookups left a debt that outlasted the file's next part ([clients-174](../bugs/clients-174-prepaid-lookups-outlast-a-raised-limit.md)).

## Options
| Option | Result |
|---|---|
| Let the batch wait for the limit | 1,000 rows fit in a batch's 15 s only from 63 a second |
| Charge replays as a debt | By arithmetic, 1,000 rows at 10 a second then take 5,000 s instead of 100, and block the member's other payments |
| Do not charge replays | A member with a limit of 50 could make a node replay 50,000 a second |
| **Find the stored answers first, for one full batch a second** | Chosen. New transfers get the limit, and replays then take what is left of it |

The node does that only for a batch that could never pass whole, and only if the limit would admit one transfer. Without that condition, a caller that resends in a tight loop could use up its lookups just before each token.

A debt is cut off at 5 s, which is half of the clients' timeout. We had thought that no fix keeps the limit. That is true of its letter, but no new transfer passes it, and the excess of reads is bounded.

## Cost
Beyond its limits, a member can make each node look up and replay 1,000 transfers a second, and 200 more through stopped batches. A batch that is longer than the limit takes one more round of lookups.
Refusals are not stored, so they are charged each time. A batch with a second's worth of forbidden rows must be resent without them.
