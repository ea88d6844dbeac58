# clients-2219: Under a rate limit, paused rows hold up a batch's other payments

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** After a restore, a member with a limit of 500 a second sent 700 rows to a payee that was still paused, and then 300 to one that was not. `meridian batch` and the Python client called all 1,000 `credit_paused`, and paid none.

**Cause.** The paused rows use up the limit. When every row has `retry`, `grpc.rs` replaces the replies with one reason, and a pause outranks `rate_limited`. The clients do not retry a pause.

**The fix to try.** Send each row's own reply unless all are paused, and let the Rust client count a paused row as progress.

**Test.** [`paused_rows_hold_up_a_batchs_other_payments.py`](../../testing/known_issues/paused_rows_hold_up_a_batchs_other_payments.py) is expected to fail.
