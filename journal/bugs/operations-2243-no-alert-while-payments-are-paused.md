# operations-2243: No alert fires while every payment is paused

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** After a recovery with a loss, every payment got `debit_paused`, because the blocks were not yet confirmed. None of the shipped alerts was even pending. The status named the wait, but began with `normal`.

**Cause.** There is no metric for the pause, and so no rule.

**The fix to try.** Export the number of paused members, and page on it.

**Test.** [`no_alert_while_every_payment_is_paused.py`](../../testing/known_issues/no_alert_while_every_payment_is_paused.py) is expected to fail.
