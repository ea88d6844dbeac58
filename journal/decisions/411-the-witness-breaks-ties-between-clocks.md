# 411 The witness breaks ties between clocks

**Status:** Current, as amended by [700](700-the-witnesss-monotonic-clock.md). It amends [357](357-which-clocks-to-believe.md).

## The problem
A site that serves alone cannot tell from its own clocks whether they started wrong ([ledger-192](../bugs/ledger-192-wrong-clocks-decide-holds-and-deadlines.md)), or whether a single returning clock
is right ([ledger-290](../bugs/ledger-290-one-slow-clock-stops-every-hold.md)). Decision 357 left the witness out. That was a wrong guess, because it is the only other clock that such a site is sure to reach.

## The options
Only the last was built, and none was timed.

| Option | Verdict |
|---|---|
| Remember the other site's dissent after it has gone | A restart forgets it, and a site that starts alone never heard any |
| Always count the witness while a site serves alone | One wrong clock and a dead site would stop every hold |
| **Count it only if nothing else speaks for the time** | Chosen |

## The rules
- A clock is *confirmed* once it has agreed with one of the other site, with a confirmed one, or with the witness's while its site serves alone. Two dissenting clocks of the other site end that, and so does a correction.
- A lone site without a confirmed clock has no time until it has heard the witness's. If they differ, the time between them is in doubt. So it is if all data nodes are behind the ledger's time, and the witness is not.
- A confirmed site and the witness outvote a single clock.
- A jump of an unconfirmed clock to the witness's steady time is a correction. A confirmed clock needs two peers for that.
- Nobody asks the witness while the clocks agree and are confirmed.

## What remains
Two locations that start with the same wrong time are believed. So is a confirmed site that serves alone while its time server makes it drift.
