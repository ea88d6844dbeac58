# clients-22: An operator who gave every batch of openings the same ID made each batch stall the ledger for longer

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
We opened two million accounts over gRPC, in batches that all had the ID 1. A batch of one account then took 52 and 241 ms with that ID, and 13 and 20 ms with another. Every transfer waits while a batch is executed.

## Cause
The fix of [clients-18](clients-18-a-resent-import-miscounts.md) read and sorted all the rows that earlier batches with the same ID had added. `meridian accounts import` uses random IDs, and was not affected.

## Fix
The partition looks up the row of each account that is already open, and checks whether it lies in one of those ranges. The answers are the same.

## Tests
`a_batch_reads_no_rows_of_other_batches_that_had_its_id` failed without the fix.

## Cost
None known. No format changed.

## Review
A second model read the change, and found nothing. The ranges ascend and do not overlap, so the search gives the same answers.
