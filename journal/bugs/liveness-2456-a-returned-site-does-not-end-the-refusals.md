# liveness-2456: Beside a nearly full witness, a site's return does not end the refusals

**Status:** Open. No fix has been tried.

**Found by:** A model acting as a tester, on real processes.

**How it shows.** After each of five cuts of a second, payments got `disk_full` for 2, 4, 8, 16 and 32 s, with every machine up and level.

**Cause.** `reserve.rs` refuses new work while any grant is held, and the returning site must first sit out its hold-down.

**The fix to try.** Skip the hold-down while work is refused for the witness's sake. Replication does not yet know of the witness's reserve.

**Test.** [`a_returned_site_does_not_end_the_refusals.py`](../../testing/known_issues/a_returned_site_does_not_end_the_refusals.py) is expected to fail.
