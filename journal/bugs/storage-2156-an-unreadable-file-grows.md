# storage-2156: An archive file that cannot be read grows without end

**Status:** Fixed. The status does not yet name such a file; the log does.

**Found by:** A model that tested release 9 from outside, on real processes.

## How it showed
Reads of one packed file failed on one node, while writes succeeded. The file grew from 2 MB to over 100 MB in a minute.

## Cause
A repair appends new copies of the blocks, and never checked that they could be read. So the scrub asked again at once.

## Fix
A repair is read back. If that fails, the node logs an error, and that segment's next repair waits 5 s, four times as long after each failure, up to six hours. In the same minute the file now grows by 0.3 MB.

## Test
`test_an_archive_file_that_stays_unreadable_is_not_repaired_without_end` in `testing/faultdisk`, and a test of the pauses.

## Cost
One more read for each repair.
