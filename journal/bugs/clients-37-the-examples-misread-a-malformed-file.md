# clients-37: The example banks paid the wrong amount, paid in the wrong direction or skipped a payment, and exited with 0

**Status:** Fixed.

**Found by:** A testing model of the clients, on real processes.

## How it showed
Both examples paid 1 for a row that ended in `1,500`, and paid nothing for a file of one row without a header. The Java example also reversed a payment if the header had the accounts in another order.

## Cause
Neither checked the header or counted a row's fields. [clients-11](clients-11-inputs-silently-misread.md) had been fixed only in the command line.

## Fix
Both read and check the whole file before they pay anything.

## Tests
`test_a_malformed_file_pays_nothing` failed for both without the fix. The testing model's script no longer shows the bug.

## Cost
The examples hold the file in memory. The Python one no longer takes the columns in another order.

## Review
A testing model who did not write the fix read both examples and ran the first script again, and found nothing.
