# storage-206: `verify` found nothing wrong with an ID that was decided twice

**Status:** Partly fixed. A long history is only sampled.

**Found by:** A model that read 45a28ac3.

## How it showed
By reading. Two decisions, each with its own postings, leave every sum in order.

## Cause
No check compared one decision with another.

## Fix
The proof sorts the keys of the decisions, so `verify` and `backup check` both name such an ID. Beyond 8 million in a partition it compares a sample, and `verify` says so ([362](../decisions/362-verify-samples-the-ids-that-do-not-fit.md)).
It still reads neither the log nor the ID index.

## Test
`p2_an_id_that_was_decided_twice_is_named` and `keys_that_outgrow_the_memory_are_compared_in_part_and_some_round_finds_each_repeat`.
Expected to fail: `one_reading_finds_any_repeat_among_more_keys_than_fit`.

## Cost
Up to 200 MB for each partition that is being read.
