# ledger-192: Wrong clocks expired holds, declined payments, or let them settle late

**Status:** Fixed, unless most of the nodes that serve were started with wrong clocks.

**Found by:** a model that tested 45a28ac3 from outside, and another that tested slow clocks.

**How it showed.** One site's clocks were a day ahead for seconds, while a node of the other restarted. An hour's hold expired, and every deadline of that day was declined. With one site's clocks an hour behind, or one of a lone site's two, the time stood still, and payments settled after their deadlines. A jump of all clocks raised no alert.

**Cause.** A leader took the lower median of whichever clocks it heard within 200 ms, and a site's clocks fail together.

**Fix.** See [357](../decisions/357-which-clocks-to-believe.md). Each node leaves its clock's jumps out. Sites that still disagree give the earlier time, and steps that depend on the difference get `clocks_in_doubt`. The status says why, and the clocks' offsets are from the ledger's time, so the alert fires.

**Test.** The scripts `one_sites_wrong_clocks_change_no_steps_outcome` and `steps_that_depend_on_the_time_wait_while_every_clock_has_jumped`, and the tests of `clocks`. `a_site_that_started_with_fast_clocks_does_not_take_the_time_along_once_it_serves_alone` is expected to fail.

**Cost.** After a rightful jump of most clocks, as when all machines were suspended, times are early and holds wait until two nodes are restarted. A leader needs a report from the other site unless its own has the grant, and one from any peer within 200 ms.
