# 1063: Wide quorums hold from every start

**Status:** Current. It ends the switch of [530](530-wide-quorums.md).

Replication no longer knows the ledger's rules. A ledger that never switched gets wide quorums as it starts on this release.
No script imitates that switch any more.

## Problem
Below rules 6 a bare majority committed, so that a witness of an earlier release could take part. The nodes kept telling the witness so, and it guessed wrongly when it was cut off.
That left two losses open, in [replication-900](../bugs/replication-900-a-frozen-witness-vouched-for-old-disks.md) and [replication-531](../bugs/replication-531-what-a-copy-can-still-do.md).
No node of an earlier release can join this one, so the reason is gone.

## Why old data is safe
Every wide quorum includes a majority, so it meets each majority that committed before. A log without an excuse reads as one in which no learner is excused.
Such a ledger needs its learners for its first start, which any full stop does.

## The scripts
33 scripts began without wide quorums, and gave them to each node as it restarted.

| What they tested | Now |
|---|---|
| Lost, old or damaged copies of a commit (22) | They set up the fewest copies that a wide quorum leaves, which is four, or two and the witness. Where it takes that to lose every copy, one more disk fails |
| A rule that wide quorums hide (10) | They run without wide quorums throughout, like the others of their kind, and once with them |
| An election of a lone site without the witness (1) | [A lone site now needs the witness](1021-a-lone-site-commits-only-with-the-witness.md), and that change rewrote it |

Two ports went wrong at first. One kept a machine running that led another partition, and took its old lead for a new one. The other no longer failed without `PollLearners`, because the voters pulled the entry
from the second learner before they elected anyone. It now holds the learners' messages for a second, and fails without that rule in every seed.
