# operations-29: A recovery that was run again after a failed fsync gave the new ID to a log that was not on the disk

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
On the faulty disk, the fsync of one survivor's conversion failed. The next run went on to give that directory the new ID, while the write was only in the page cache. A power loss before the node's start would have left it with the old ledger's log under the new ID.

## Cause
It is [storage-2](storage-2-failed-fsync-is-trusted.md) again. The second run read the conversion from the cache, and so did not write it.

## Fix
A conversion writes the newest log files again before it reads them, as a start does.

## Tests
`test_a_recovery_that_is_run_again_after_a_failed_fsync_gives_no_new_id_to_an_old_log`, in `testing/faultdisk`, fails the log's fsyncs one after another. It cuts the power when the ID is about to change, and without the fix it failed with "the node would start on the old ledger's log".

## Cost
Each survivor writes up to two log files of 64 MiB once more; not measured.

## Review
A second model read the change, and found nothing. The files are written again under the lock and before the reading that decides whether to convert.
