# operations-28: A backup that was run again after a failed fsync reported success, and could not be restored

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
On the faulty disk, one fsync of `backup take` failed. The second run succeeded. Once the page cache was gone, `backup check` found the first record damaged. Every later incremental backup would have built on it.

## Cause
It is [storage-2](storage-2-failed-fsync-is-trusted.md) again. The progress note covered records that had not been synced. The second run read them from the cache, found the
right hash and kept them, and its own fsync had nothing to write.

## Fix
The note is written only after a successful fsync. A later run cuts off whatever follows the noted records, and copies it again.

## Tests
`test_a_backup_that_is_run_again_after_a_failed_fsync_is_whole_on_the_disk`, in `testing/faultdisk`, failed with "the record at byte 0 is damaged".

## Cost
An interrupted backup copies up to 512 KiB of each partition again, and each partition takes one more fsync.

## Review
By reading, the note now covers only synced records, and a later run writes the rest again. The faulty disk showed the same mistake in [a recovery](operations-29-a-recovery-trusts-a-failed-fsync.md).
