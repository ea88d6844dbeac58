# clients-2211: `batch` reads the amount 2,500 as a hold of 2 for 500 seconds

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** A file's last column is `hold_seconds`, which a plain row leaves empty. One unquoted comma then shifts the row's cells, and the command sends it and exits with 0.
A comma in an account's number makes a hold for another account. The payer cannot cancel the hold, and the corrected row gets `conflict`.

**Cause.** `csv_file/mod.rs` drops empty cells beyond the header's when every column is wanted, so the surplus cell goes unnoticed.

**The fix to try.** When a wanted column is optional, refuse a row that has more cells than the header.

**Test.** [`a_split_amount_becomes_a_small_hold.py`](../../testing/known_issues/a_split_amount_becomes_a_small_hold.py) is expected to fail.
