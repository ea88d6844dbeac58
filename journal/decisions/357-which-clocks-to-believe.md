# 357 A node leaves its clock's jumps out, and sites that disagree give the earlier time

**Status:** Current, as amended by [411](411-the-witness-breaks-ties-between-clocks.md).

## The problem
Deadlines and expiries are final, and the ledger's time never goes back. A median of clocks assumes that they fail one at a time, and a time server takes a site's or all of them along
([ledger-192](../bugs/ledger-192-wrong-clocks-decide-holds-and-deadlines.md)).

## The options
Only the last was built, and none was timed.

| Option | Verdict |
|---|---|
| The lower of the two sites' medians | It cures fast clocks, and makes slow ones worse. It does nothing for a lone site, or if all clocks jump |
| Let the witness break the tie | It is believed about nothing else, and may share the time server |
| The leader carries the last agreed time on with its monotonic clock | One faulty monotonic clock would make every right clock look wrong |
| Refuse every transfer while clocks disagree | One bad time server would stop the ledger |
| **Each node reports its clock without its jumps too. What is still unclear is a span, and only steps that depend on it wait** | Chosen |

## The rules
- A wall clock that is over 2 s from its steady clock has jumped, and the steady one counts. That follows the wall clock by at most 0.1%.
- A jump was a correction if two peers' steady clocks agree with it. So one clock or one site is corrected without a restart, and restarting two nodes confirms a jump of all.
- If no clock of a site is within a second of the median, the span reaches to that site's median. One fast clock makes no span.
- Clocks that are behind the ledger's own time count only for lack of others.
- A report that took up to 15 s gives no time, but can contradict the other site. Dropping it had left a slow link's near site to decide alone.
- Entries get the span's start. Holds wait, and so does a step whose deadline or expiry lies within it.

## What remains
A process knows nothing of the time before it started. If most nodes that serve start with fast clocks, the ledger follows them. Once the clocks are corrected, open holds last until their true end
but cannot be posted, and deadlines get `retry`. New holds are granted, and outlast their term, since nothing would end a wait for that.
