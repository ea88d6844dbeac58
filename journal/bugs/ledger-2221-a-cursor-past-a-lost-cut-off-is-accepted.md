# ledger-2221: A feed cursor past a lost cut-off is accepted once that number is taken again

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** A member read its feed through cut-off 1, and a restore lost that cut-off. The operator took a new cut-off 1, with other figures, before the member returned. The old cursor was accepted. No posting was missed.

**Cause.** The cursor has only the cut-off's number. `query/feed.rs` and `query/feed_tail.rs` refuse it only while that number is unused, or if an unread posting falls into it.

**The fix to try.** Let each new ledger store the last cut-off that it kept, and refuse an earlier ledger's cursor that has completed a later one.

**Test.** [`a_cursor_past_a_lost_cut_off_is_accepted.py`](../../testing/known_issues/a_cursor_past_a_lost_cut_off_is_accepted.py) is expected to fail.
