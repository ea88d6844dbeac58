# ledger-441: In a lone site, one restarted node confirmed a jump of the clocks

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** A lone site's clocks jumped by a day. One node restarted, and another was silent for 2 s. The ledger's time leapt by the day, and stayed there.

**Cause.** A node that heard only one peer took that peer's word for a correction.

**Fix.** A clock that has been confirmed always takes two. The witness stands in for the second.

**Test.** `in_a_lone_site_one_restarted_node_confirms_no_jump_while_the_third_is_silent`.

**Cost.** After a rightful jump of every clock, a site with two nodes must restart both.
