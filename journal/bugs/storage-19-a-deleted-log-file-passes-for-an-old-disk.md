# storage-19: A log whose newest file had been deleted passed for an old disk, so a quorum could lose transfers without a word

**Status:** Fixed. For the witness, see [storage-18](storage-18-a-damaged-last-write-passes-for-a-torn-one.md).

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading, and then in a script. Site A serves alone with a3 down, and a1 and a2 both lose their newest log file, as a script that frees disk space might do.
The site resumed without the transfers in those files. It was not seen on real processes.

## Cause
Nothing in the older files says that a later one was begun. `log/node-state` showed a loss only if the grant or the topology had changed since, and even then restart recovery
was not told.

## Fix
`log/node-state` is also written after the first write to each file, and at a start, with the number of the last write. A log that ends before that number records an
*unknown end* for each partition, which no replica reaches. Its disk then counts as lost, as an empty one does, until its log grows again. It keeps every entry that it has.

## Tests
Without the fix, `a_log_whose_newest_file_is_deleted_keeps_the_rest_and_counts_as_lost_until_it_grows` fails on the store.
With the unknown end left out of the simulated disk, `last_copies_are_both_in_a_missing_log_file` failed 6 of 6 runs: "a2 leads term 5 without the committed entry".
`nodes_that_have_caught_up_after_a_missing_log_file_count_again` fails if a running node never drops that end.

The model test of the salvage now accepts an unknown end, but only if the newest file was damaged and the start has admitted a loss.

## Cost
One more fsync for each 64 MiB of log, and for each 256 KiB on the witness. Its effect on speed was not measured. A quorum that has lost its newest files now waits for `meridian recover`,
even if another replica has every commit, since nobody can know that. No format changed.

## Review
A second model deleted the newest of two files on a1 and a2 in a lab. The ledger waited. It served with every transfer once a copy of one volume was back, and in another lab `meridian recover` announced the loss, and
its ledger survived a restart. Reading found no honest start that reports an unknown end, but did find [storage-22](storage-22-a-missing-log-without-a-note.md). Random runs delete no log file.
