# storage-2: After a failed fsync, a restart trusted bytes that never reached the disk

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
Each node in turn had one fsync fail, stopped, and was started again. After a later power loss all six logs had holes. With the archive's fsync,
1,531 of 15,000 acknowledged transfers could no longer be looked up, because every replica had its hole at the same byte.

## Cause
After a failed fsync Linux marks the pages clean, keeps them readable, and lets the next fsync succeed. A start read them from the cache and
fsynced the file, which wrote nothing.

## Fix
A start writes the newest log files and the archive's unsynced tail again, and fsyncs them, *before* it reads them. A first attempt wrote them
afterwards. If the kernel dropped the pages in between, the node counted on a batch that was gone. Also, the log writes nothing more after a
failed fsync, and one failed fsync of an archive fails all later ones.

## Tests
In `testing/faultdisk`, on a disk that copies Linux's behaviour. No real device was made to fail.
- `test_a_restart_after_a_failed_fsync_leaves_no_hole_in_the_log` fails without the fix, and with the first attempt.
- `test_a_restart_after_a_failed_fsync_leaves_no_hole_in_the_archive` fails without the fix: 68 pages stay unwritten.

Both reproductions on six nodes now pass.

## Cost
A start writes up to 64 MiB for each of the log's two queues, and about as much for each archive. The time was not measured.

## Review
A second model read the other writes that a start relies on (checkpoints, fallbacks, the index and the note), and found none that trusts a failed fsync. Nothing new was run.
