# ledger-192: Wrong clocks expired holds, declined payments, or let them settle late

**Status:** Fixed, unless two of the three locations were synchronized to the same wrong source when they started, and the third is not heard or is not synchronized.

**Found by:** a model that tested 45a28ac3 from outside, and another that tested slow clocks.

**How it showed.** One site's clocks were a day ahead for seconds, while a node of the other restarted. An hour's hold expired, and every deadline of that day was declined. With one site's clocks an hour behind, or one of a lone site's two, the time stood still, and payments settled after their deadlines. A jump of all clocks raised no alert.

**Cause.** A leader took the lower median of whichever clocks it heard within 200 ms, and a site's clocks fail together.

**Fix.** See [357](../decisions/357-which-clocks-to-believe.md). Each node leaves its clock's jumps out. Sites that still disagree give the earlier time, and steps that depend on the difference get `clocks_in_doubt`. The status says why, and the clocks' offsets are from the ledger's time, so the alert fires.

**Test.** The scripts `one_sites_wrong_clocks_change_no_steps_outcome` and `steps_that_depend_on_the_time_wait_while_every_clock_has_jumped`, and the tests of `clocks`.

**A site that starts wrong, and serves alone,** still took the time along. It now asks the witness ([411](../decisions/411-the-witness-breaks-ties-between-clocks.md)). The tests are
`a_site_that_started_with_fast_clocks_does_not_take_the_time_along_once_it_serves_alone`, which was expected to fail, and `site_that_starts_alone_with_fast_clocks_expires_no_hold`.
Nodes that all started with slow clocks let true deadlines pass. They too ask the witness, if they are behind the ledger's own time.

**Both sites that restart with one wrong time** are put in doubt by a witness that has kept running ([700](../decisions/700-the-witnesss-monotonic-clock.md)).
`a_witness_that_has_kept_running_puts_both_sites_in_doubt_if_they_restart_with_a_wrong_time` failed without that, and on a lab the time leapt by an hour.
If the sites are right, holds wait until the witness's clock is corrected or the witness is restarted.

**Machines that boot before they are synchronized** confirm no time ([1081](../decisions/1081-unsynchronized-clocks-confirm-no-time.md)).
`holds_and_deadlines_wait_for_a_synchronized_clock_and_plain_transfers_do_not` failed without that, on real processes.

**Both sites that start wrong together with a right witness** were believed, and a timely payment was declined. We had called that impossible to fix, because one wrong clock at the witness reads the same. But that only means that both cases must wait
([2420](../decisions/2420-the-witness-checks-the-time-of-a-full-start.md)). `both_sites_that_start_with_the_same_wrong_time_are_in_doubt_until_they_are_corrected` failed before, and so did a script on real processes.

**Why no fix is possible for the rest.** If the witness is dead, two sites with one wrong time see exactly what two right ones do, and the ledger must serve without the witness.

**Cost.** After a rightful jump of most clocks, as when all machines were suspended, times are early and holds wait until two nodes are restarted. A leader needs a report from the other site unless its own has the grant, and one from any peer within 200 ms.
