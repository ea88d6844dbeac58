# replication-4: `recover` said that nothing can be lost, although the disks proved that two were old

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
With a1 lost and a2 and b1 on earlier copies of their disks, the verdict was "No acknowledged transfer can be lost", and a settled transfer was gone.

## Cause
Each replica records how far its peers have committed, and the summary of a log that a recovery reads dropped those records.

## Fix
A survivor whose log ends below such a record counts as lost in every partition, and the command names it. A recorded commit that no surviving log has is a
risk too, even if only a lost machine reported it. The first attempt missed that, and judged each partition apart. On running nodes the records are read
before the logs, so that a log which was merely read earlier does not look old.

## Tests
`a_log_that_ends_below_a_commit_that_it_once_reported_counts_as_lost`, `a_commit_that_a_lost_machine_reported_and_no_survivor_has_is_a_risk` and
`a_disk_that_is_seen_to_be_old_is_named_and_counts_as_lost_in_every_partition` all failed with the records ignored. The reproduction's verdict is now
"may be LOST, because a1, a2, b1 may have had the only copies".

## Cost
None in service. An old disk of which no survivor has a later record still cannot be recognized.

## Review
A second model read the rule together with the fallbacks and the two readings of running nodes, and found nothing.
