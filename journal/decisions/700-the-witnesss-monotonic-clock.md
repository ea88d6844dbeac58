# 700 The witness's monotonic clock shows who has moved

**Status:** Current. It amends [411](411-the-witness-breaks-ties-between-clocks.md).

## The problem
One wrong clock must delay nothing, so confirmed data nodes ignored the witness's. A lone site could then drift without bound ([ledger-636](../bugs/ledger-636-a-lone-sites-clocks-drift.md)),
and both sites could restart an hour ahead beside a witness that had been right all along ([ledger-192](../bugs/ledger-192-wrong-clocks-decide-holds-and-deadlines.md)).

## The options
None was timed. The first two were not built.

| Option | Verdict |
|---|---|
| A lone node goes by its own monotonic clock | A time server that slews the wall clock slews that one too |
| Count the witness's wall clock once the site has drifted from it by 200 ms | A witness without a time server is far off and drifts as well, so it would put hours in doubt |
| Count the witness's wall clock whenever it lies between the last logged time and the sites' | [Built](../experiments/stricter-clocks/README.md). One slow witness then stops every hold |
| **Compare the clocks with the witness's monotonic clock, from when they last agreed** | Chosen. Its answers already had that clock, so the protocol is the same |

## The rules
- A data node carries on the time of the other site's nearest clock. Without one, it begins from the witness's wall clock if that is within 400 ms, and otherwise from its own confirmed clock.
- While no clock of the other site confirms the median, the doubt reaches to the nearer of that time and the witness's wall clock.
- Across a restart of the witness, the node carries the time itself. It then takes the witness's wall clock if its own drift can explain the difference.
- The witness says whether its clock has agreed with a confirmed one, and has not moved since. It stops saying so once a process with which it agreed has another time, for then it may have moved itself.
- While it says so, a different time is in doubt even if both sites have it. A node that has just started waits up to 500 ms for its first answer.

## What failed
At first only a node whose own clock was wrong took the witness's objection. In a restart of one node at a time, the last right node then logged the others' time.
And each restart of the witness forgave a little drift, which added up.

A model acting as a tester then found five more faults on real processes.
- A node that was suspended while the witness died read the last answer as an objection, and stopped every hold. Only an objection that two answers have raised now outlasts the witness.
  The test is `one_machine_that_was_suspended_while_the_witness_died_delays_nothing`.
- A site that was suspended within a second of the other's loss took that site's last readings for fresh, and carried the wrong time on. Only a reading that is newer than the witness's answer now sets that time.
  The test is `a_dead_sites_last_readings_do_not_hide_that_the_other_was_suspended`.
- After any pause, a grant's holder waited for the witness's clock, although it could commit with a slow other site. That site's reports now suffice.
  The test is `a_pause_while_the_witness_is_down_costs_no_leadership_and_a_slow_other_site_gives_a_time`.
- Steps passed unchecked once the witness had been silent for a second. They now do so only if the other site is heard.
  The test is `a_lone_site_checks_each_step_with_the_witness_however_long_that_has_been_silent`.
- A leader whose clock was corrected forgot the objection, and logged the other five clocks' time. It now keeps it.
  The test is `correcting_a_clock_does_not_let_the_others_wrong_time_past_the_witness`.

## What remains
An earlier release's witness never objects. One that does not answer within the 500 ms cannot, nor can one that is over 100 ms away. Beside that one, a lone site carries no time either.
A witness whose two clocks are both wrong can make holds wait ([ledger-704](../bugs/ledger-704-a-suspended-witness-stops-holds.md)).
