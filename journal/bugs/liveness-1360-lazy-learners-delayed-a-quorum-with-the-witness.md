# liveness-1360: A lazy learner delayed a quorum with the witness

**Status:** Fixed.

**Found by:** CI, in `two_slow_machines_are_sidelined_and_no_site_is_evicted`, with four of six seeds.

**How it showed.** With two slow machines in one site, answers took up to 24 ms, where they had taken 17.5.

**Cause.** Such a quorum is the witness, the fast machine, and the whole other site. That site's learner [wrote every 20 ms](../decisions/1322-lazier-learners-and-kept-segments.md), and looked only at its own neighbours, which both kept up.

**Fix.** A learner writes every 4 ms while any node is sidelined. In the fraction of a second before that, such a commit can still wait 20 ms for it.
