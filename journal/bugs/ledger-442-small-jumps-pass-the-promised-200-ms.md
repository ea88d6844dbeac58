# ledger-442: Small jumps of the clocks passed the promised 200 ms

**Status:** Fixed, unless the witness's clock takes the same step or is not heard. Settlement times then follow the step, and deadlines do only once it stands.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** All clocks jumped by 1.9 s, or the larger site's by 0.9 s. Times were that far ahead, and a true deadline was declined. By reading, a large jump leaked in at 1 ms a second.

**Cause.** A step of up to 2 s was believed at once, and the steady clock followed any wall clock.

**Fix.** A step of over 200 ms is a jump, and does not count. The steady clock does not follow it if it is over 2 s, or if the witness or two peers have not taken it.
If the witness has had the new time all along, a small step counts at once.

**Test.** `small_jumps_of_every_clock_neither_take_the_time_along_nor_add_up`, `clocks_that_have_jumped_far_do_not_drag_the_time_along_however_long_they_stay`,
`a_small_jump_of_both_sites_clocks_is_not_followed_against_the_witness` and `a_small_correction_of_both_sites_clocks_counts_at_once_if_the_witness_agrees`.

**What remains, and why.** A step of under 2 s that every clock takes is followed at 1 ms a second. Clocks that started 0.9 s behind and were set right give the same readings for ever as right ones that were set 0.9 s ahead.
Right clocks must give a right time, so no rule serves both. [We built the other rule](../experiments/stricter-clocks/README.md), and right clocks then gave times that were 900 ms early for ever.
`a_small_jump_that_every_clock_takes_never_moves_the_time` is expected to fail.

**Deadlines and holds need not follow.** A node remembers how far it has followed steps forward that another node took too. The time without them stays possible, so a step that is late only by the new time gets `retry`,
and holds end by the old one, [as in ledger-703](ledger-703-a-slow-report-confirms-wrong-clocks.md). That is right whichever time is true, and new holds go on. The status says so.
`a_small_jump_that_every_clock_takes_ends_no_hold_and_no_deadline_early` fails without it.
On real processes, all seven clocks stepped 1 s ahead, and times were 460 ms ahead eight minutes later. Before, 3 of 3 payments were declined with 250 ms left, and holds ended 409 to 443 ms early.
Now all three got `retry` until their deadlines, and holds ended 34 to 81 ms late.

A node that restarts forgets the doubt, as [it believes the clock that it starts with](ledger-192-wrong-clocks-decide-holds-and-deadlines.md). So does one whose jump other clocks confirm.
A step back has [the same doubt](ledger-2420-a-small-step-back-let-late-payments-settle.md).

**Cost.** After a rightful step forward of all clocks, times are early by that much, less 1 ms each second. If it was 1.1 to 2 s, holds wait for up to 15 minutes, or until two nodes are restarted.
Until the step stands, holds then end later by that step, and a payment that is late by less waits for its decline.

## A doubt that outlasts a correction
A model tested the fix on real processes. All clocks stepped 0.6 s back, and were set right four minutes later. Holds then ended 250 to 300 ms late, and the status kept its line, although the clocks were right.
The same followed a step ahead that only the wall clock slewed back. No answer was wrong, and a restart of each data node ends it.

It proposed to net a step ahead against an earlier step back. We did not, because the nodes see the same after a leap second and a later wrong step, and holds would then end early. The runbook names the case.

**It is fixed now,** because late holds with right clocks are far likelier than that pair. Steps are netted, and a step stands once the steady clock has followed it to its end and ten minutes have passed.
The price is that a wrong step which nobody undoes in that time ends holds early by under 2 s, as it always did after a restart. [The promises](../../docs/promises.md#the-settlement-time) state that bound.
`holds_end_on_time_once_a_small_jump_back_of_every_clock_has_been_undone` and `holds_end_on_time_without_a_restart_after_a_small_correction_of_every_clock` fail without it.
