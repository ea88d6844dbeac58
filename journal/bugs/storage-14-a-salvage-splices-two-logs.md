# storage-14: A salvage replaced a damaged entry with one from before the log was cleared

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
A randomized test of the store wrote, cleared and damaged a log, and compared each start with a model. In 3 of 100 seeds the salvaged log had an entry that had been
deleted, among the right ones. In one more, a salvaged log that was then cut short had lost two groups' votes and kept a third's.

## Cause
The [salvage](storage-4-one-flipped-bit-discards-every-log.md) identified an entry by its term and index. [Two histories](promises-2-a-node-with-lost-commits-waited-silently.md) can
share both, and a cleared log's records stay in its files. Separately, a salvage wrote one group after another, so its early manifests lacked the later groups.

## Fix
The manifest says in which write each log was last cleared, and a salvage takes only records from between that write and the manifest's own. Its first write has every
group's vote, and counts all entries as lost until they have been written.

## Tests
`a_damaged_entry_is_not_replaced_by_one_of_the_same_term_from_before_the_log_was_cleared` and `a_salvaged_log_that_is_cut_short_still_has_every_groups_vote_and_end` failed without the fix.
`no_mix_of_writes_and_damage_brings_back_an_entry_or_a_vote_or_hides_a_loss` is the randomized test.

## Cost
One more number for each group in each write, under format 14. Speed was not measured.

## Review
A second model reviewed it by reading only, and found no way for a record from before a clearing, or from a torn later write, to enter the salvaged log.
