# 29 Measure an outage by each partition's newly settled transfers

**Status:** Current.

- Most ways of measuring an outage hide it, because other partitions and replayed outcomes go on producing answers.
- A drill therefore reports the longest time in which some credit partition settled no new transfer.
- It reports a missed latency target apart from a wrong answer, so the tests can run the same drills on any machine.

"The longest time for which some partition gave no final answer" has several readings, and most of them flatter.

| Count an answer for | How it could hide an outage |
|---|---|
| The cluster as a whole | With one leader of six dead, over half of all transfers still finish |
| All three partitions of a transfer | One that reserved its funds before the fault finishes in the middle of that partition's outage |
| Any final answer, by the credit's partition | Any replica may replay a stored outcome, with no leader at all |
| **A first `settled`, by the credit's partition** | It cannot: that partition has just committed |

The outage is the longest gap from the fault to the end of the run, so a stumble on the way back counts too, and the
report says when the gap began. At a low rate the gaps between arrivals are in it as well.

`recovered_ms` counts whole seconds from the fault, and files each transfer under the time when it was due. `catch_up_s`
runs until every node reports normal service, so it includes the hold-down.

**A drill must be able to fail.** Each waits for status to show its fault's effect, notices any process that died
unasked, and must end in normal service. Slow is kept apart from wrong: `missed` lists targets, and `failures` and
`violations` the rest, so the tests run the same drills on any machine and ignore only `missed`. One test moves a single
unit between two of a benchmark's accounts behind its back, and requires the run to fail.

**The floor was wrong at first.** Its probes queued behind each other, so once a sync took over 10 ms the queue grew
without end: a median of 802 ms in a run whose transfers took 96. Probes that are held up now share the next trip, as
transfers share a commit.

Not shown by any drill: that a retry with a stored outcome writes nothing. Its bytes are lost among the new transfers'.
