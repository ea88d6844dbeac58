# promises-5: Commits that a recovery had given up came back from a log that followed a gap

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In the simulator, a1 had the only surviving copy of some commits, and had lost that partition's checkpoint and archive. The recovery announced the loss, and kept a3's shorter log. Then a1 fetched a3's checkpoint,
which closed its gap, and counted its old entries as committed in the new ledger, which had other entries there.

## Cause
The conversion leaves a shorter log alone, because Raft will extend it. A [stranded log](storage-16-a-stranded-log-joins-another-history.md) looks short, and its marks are excused after a recovery.
`recover` refuses most such disks as damaged, but it looks for a gap only in a partition that has a directory. The simulator emptied every disk with a gap before a recovery, and so never saw it.

## Fix
The plan deletes a stranded log whose last commit the kept log lacks, and the command names it before it asks for confirmation. The verdict uses the same test. It used to compare positions, so a deposed
leader's entry of a later term could hide the loss. The simulator now refuses only the disks that the real command does.

## Tests
The script `recovery_gives_up_the_log_of_a_partition_whose_files_are_missing` failed in 8 of 8 runs without the fix. `a_log_that_follows_a_gap_is_deleted_only_if_the_kept_log_lacks_its_commits` failed too.
It was not run on real processes.

## Cost
None that we know of.

## Review
A second model read the plan and the verdict, and found nothing. The simulator's test for a gap matches the store's, and it empties fewer disks than before.
