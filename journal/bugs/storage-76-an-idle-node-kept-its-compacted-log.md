# storage-76: An idle node kept the files of its compacted log

**Status:** Fixed, before any release had it.

**Found by:** A model's review of the new log, by asking what frees space while the disks are down to their reserve.

## How it showed
A log that had grown for an absent peer, by up to 512 MiB for each partition, kept its length after that peer had caught up, until another segment filled.
If that growth had taken the disks into their reserve, new transfers were refused, so next to nothing was written, and the refusals went on.

## Cause
Only a write that began a segment woke the thread that frees segments.

## Fix
A write that compacts or clears a group's entries wakes it too.

## Test
`a_long_tail_is_freed_once_it_is_compacted_even_if_nothing_more_is_written`. The endless refusals were reasoned, and not run.

## Cost
One look at the segments for each compaction, on the background thread.
