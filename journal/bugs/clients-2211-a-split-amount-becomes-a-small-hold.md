# clients-2211: `batch` reads the amount 2,500 as a hold of 2 for 500 seconds

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** A file's last column is `hold_seconds`, which a plain row leaves empty. One unquoted comma then shifts the row's cells, and the command sends it and exits with 0.
A comma in an account's number makes a hold for another account. The payer cannot cancel the hold, and the corrected row gets `conflict`.

**Cause.** `csv_file/mod.rs` drops empty cells beyond the header's when every column is wanted, so the surplus cell goes unnoticed.

**Fix.** If the file has the column `hold_seconds`, a row may have no more cells than the header line. A file that has such a column, and stray commas at the ends of its rows, is now refused too.

**Test.** `seconds_could_be_an_amounts_end_only_in_a_file_that_has_rows_without_them`.
