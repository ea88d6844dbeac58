# storage-22: A node whose only log file was deleted passed for an old disk, unless it had the note `up-to-date`

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading where [storage-19](storage-19-a-deleted-log-file-passes-for-an-old-disk.md) meets [storage-23](storage-23-a-missing-log-passes-for-a-new-one.md), and then in a test of the store. The node had a checkpoint and `log/node-state`, but no note,
as after earlier damage. It logged that it would rejoin as with a lost disk, and then started from its checkpoint with no unknown end. A quorum of such nodes could have resumed without their last transfers, which was not run.

## Cause
The unknown end is recorded for each group that the log lists, and a log with no file lists none. The check for a missing log looked only at the note.

## Fix
The copy of the node's state also proves that there was a log. The node sets its checkpoints aside, and starts as from an empty disk.

## Tests
`a_log_of_which_only_the_copy_of_the_grant_is_left_counts_as_missing_without_a_note` failed without the fix: "the checkpoint passes for the whole log".

## Cost
Such a node copies its checkpoints again. One that has lost the whole directory `log/`, and has no note, still looks like an old disk.

## Review
A second model read the fix and found nothing: the copy is written only after the log's fsync, so neither a first start nor a restore can look like a missing log.
