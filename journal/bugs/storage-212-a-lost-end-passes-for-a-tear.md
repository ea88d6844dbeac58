# storage-212: A lost end of the log could pass for a tear or an old disk

**Status:** Fixed.

**Found by:** A model that read 45a28ac3.

## How it showed
By reading. A bit flips in the last manifest before its sector gets a checksum, and a power loss takes back `last-write`. Or all of `log/` is missing on a node that has no note.

## Cause
Valid sectors without a manifest counted as torn. A directory without a log or a note counted as restored.

## Fix
A torn write is intact records and then part of one. Anything else is damage, and so is a record that is intact under a shorter length. A checkpoint that is later than a restore's shows that there was a log.
A disk that drops a write after its fsync cannot be told from an old disk.

## Test
`a_complete_last_write_whose_manifest_is_corrupt_does_not_pass_for_a_torn_one` and `a_missing_log_is_noticed_without_a_note_or_a_copy_of_the_grant`.

## Cost
None.
