# storage-901: A fetch overtook the last records of a replay that had stopped in the middle of an epoch

**Status:** Fixed.

**Found by:** A model acting as a tester, by reading the fix of [promises-2](promises-2-a-node-with-lost-commits-waited-silently.md#the-replay-comes-first).

## How it showed
Only in a unit test. A replica replays its log, and gets the other partitions' requests for its last epoch but not their votes. The fetch then began with none of the replay's 1,450 stable bytes on the disk.

No record of the ledger was lost or doubled. The job named only what the disk had been given, so each batch began where the last had ended, and the peer's checkpoint comes with all its records.
But if the log was of a lost history, the records since the last tick were not compared, and the loss could stay hidden.

## Cause
A partition gave its records up only between two epochs, so `store_replayed` left them where they were.

## Fix
It takes the records of the finished epochs, and leaves those of the running one. Waiting for the epoch to end would not do, because the missing messages may never come.

## Tests
`a_fetch_follows_the_stable_records_although_the_replay_ends_in_the_middle_of_an_epoch` failed without the fix. `records_that_are_taken_in_the_middle_of_an_epoch_are_neither_lost_nor_doubled` covers the split. We did not produce the case on real processes.

## Cost
One more batch before such a fetch.
