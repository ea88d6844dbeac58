# ledger-2232: A clock counts as synchronized as soon as ntpd starts

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** NTPsec 1.2.0 to 1.2.4 tells the kernel that the error is 16 microseconds before any server has answered. Both sites booted an hour ahead in that state. A hold of 30 minutes expired at once, and a timely payment got `deadline_passed`.
The test imitates that state of the kernel. No ntpd was run.

**Cause.** `server/src/clock_sync.rs` believes the kernel's first good answer, and the systemd unit waits only for chrony.

**The fix to try.** Take an estimated error of exactly 16 for unsynchronized, and let the unit wait for ntpd too.

**Test.** [`a_clock_counts_as_synchronized_once_ntpd_starts.py`](../../testing/known_issues/a_clock_counts_as_synchronized_once_ntpd_starts.py) is expected to fail.
