# operations-747: After a restart, a lost object silenced the alerts on duties

**Status:** Fixed.

**Found by:** A model acting as a tester, on a lab of `c7655730`.

**How it showed.** The oldest object was lost, and the nodes restarted. `verify` said `NOT SOUND`, and no node exported the metrics of `MeridianVerifyFailed` or of four other alerts.

**Cause.** A node published nothing unless every read of the audit log succeeded, and the search for the log's length began at its first entry.

**Fix.** An entry that cannot be read, while the ledger answers otherwise, counts as present. The node publishes what it finds after it, and tries the rest again.
Until then it does not call a duty missed that it has not found.

**Test.** `a_lost_beginning_of_the_log_hides_no_later_verdict_and_shows_no_duty_as_missed`.

**Cost.** While such an entry is within 35 days, and some duty has not been done since, the node reads the entries after it again and again.
