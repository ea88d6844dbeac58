# ledger-2232: A clock counts as synchronized as soon as ntpd starts

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** NTPsec 1.2.0 to 1.2.4 tells the kernel that the error is 16 microseconds before any server has answered. Both sites booted an hour ahead in that state. A hold of 30 minutes expired at once, and a timely payment got `deadline_passed`.
The test imitates that state of the kernel. No ntpd was run.

**Cause.** `server/src/clock_sync.rs` believes the kernel's first good answer, and the systemd unit waits only for chrony.

**Fix.** The kernel's state counts as unsynchronized while it is exactly what ntpd leaves at its start: an estimated error of 16 microseconds, and a maximum error of 16 plus a multiple of the 500 that the kernel adds each second.
The estimate alone would not do, because a good daemon can report 16 for long. The unit and the manual name ntpd's service that waits.

**Test.** `a_clock_is_not_synchronized_just_because_ntpd_has_started`. The script that showed the bug on real processes now leaves the hold open. No ntpd was run.

**Cost.** A synchronized clock with those very figures counts only from its daemon's next update.
