# operations-139: An interrupted backup started over, if the cluster did not continue from the last one

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
After a restore of an earlier backup, a `take` was stopped at 80%. The next took as long as the first.

## Cause
Each run first tried the increment, which truncated the files in `partial/`.

## Fix
The run that finds another history leaves the file `no-base` there, and the next goes straight to the full copy.

## Tests
`an_interrupted_backup_that_cannot_build_on_the_last_one_keeps_what_it_has_copied`.

## Cost
None.
