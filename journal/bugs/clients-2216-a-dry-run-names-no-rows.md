# clients-2216: `batch --dry-run` does not say which rows are paid

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** The guide offers the dry run as the way to see which rows are paid. It prints only their number, and `results` in its JSON is always empty.

**Cause.** `batch/tally.rs` keeps no results in a dry run.

**The fix to try.** Write each row's result in a dry run too.

**Test.** [`a_dry_run_does_not_say_which_rows_are_paid.py`](../../testing/known_issues/a_dry_run_does_not_say_which_rows_are_paid.py) is expected to fail.
