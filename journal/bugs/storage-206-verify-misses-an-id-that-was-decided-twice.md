# storage-206: `verify` found nothing wrong with an ID that was decided twice

**Status:** Fixed.

**Found by:** A model that read 45a28ac3.

## How it showed
By reading. Two decisions, each with its own postings, leave every sum in order.

## Cause
No check compared one decision with another.

## Fix
The proof sorts the keys of the decisions, so `verify` and `backup check` both name such an ID. Beyond 8 million in a partition it reads the archive again ([552](../decisions/552-verify-compares-every-id.md)).
It still reads neither the log nor the ID index.

## Test
`p2_an_id_that_was_decided_twice_is_named` and `one_proof_finds_any_repeat_among_more_keys_than_fit_and_blames_no_other_key`, whose first half was expected to fail.

## Cost
Up to 330 MB for each partition that is being read, and beyond 8 million decisions one more reading for each 17 GB of its archive. `backup check` and a restore pay that too.
