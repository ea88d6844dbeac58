# liveness-79: A hand-over on slow disks evicted a site

**Status:** Fixed.

**How it showed.** `two_slow_machines_are_sidelined_and_no_site_is_evicted` failed on seeds 5 and 11, after [244](../decisions/244-when-a-site-is-evicted.md).
Both voters of a site took about 40 ms for an fsync. The leader was sidelined, and the change of leader stopped commits for just over 140 ms. Any noticeable delay of the site
counted as the cause of such a stop, so the site was evicted.

**Fix.** The site's own delay must have reached the threshold too. Commits that *stay* over it evict as before.

**Test.** That script, unchanged.
