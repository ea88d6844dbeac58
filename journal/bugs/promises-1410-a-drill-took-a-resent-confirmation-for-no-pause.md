# promises-1410: A drill took a resent confirmation for the lack of a pause

**Status:** Fixed in the drill.

**Found by:** CI, in `a_standby_takes_over_when_the_region_is_lost`, with "the loss paused no payments".

**Cause.** The drill proved the pause by `replayed: false` in the answer to `members confirm-blocks`. A confirmation has no ID, so one that is logged twice answers "so already". In this run it took 1.6 s, beside commits of over 400 ms,
and no transfer was answered from the promotion until it ended. That it was sent twice is inferred from those times: the lab was not kept.

**The new check.** The drills and the standby's tests first require the status to show the pause, and only then confirm. The service that must follow shows that the confirmation ended it.
