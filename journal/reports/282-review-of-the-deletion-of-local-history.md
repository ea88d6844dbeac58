# 282 A review of the deletion of local history

Model-reviewed, by a model that wrote none of it: object storage ([163](../decisions/163-old-history-in-object-storage.md)), the time-ordered IDs that leave the index, and how both meet the archive's gap.
No run lost a record or gave a wrong answer. All ran on a machine with a load average of 60 to 185.

## What was found

| Bug | What | State |
|---|---|---|
| storage-92 | All six nodes of a lab lost their index's first run. After a restart without the stores, new transfers got `retry` | Fixed |
| storage-94 | A wiped node never became whole while one store was down | Fixed |
| storage-95 | A recovery could keep only copies whose gap could never close | Fixed |
| storage-96 | While both stores hung, one member's old retries delayed the others by up to 200 ms | Fixed for one member's flood, and not for many at once |

## What held on real processes

A lab with one partition and `--keep-local 1MB` took 70 s of time-ordered IDs, so six segments left the disks. Meanwhile we sent 352 transfers whose stamps were present, 20 s old, 4 s and 30 s ahead,
all equal, zero, or the greatest, or whose IDs were random. Each retry had to give the first answer, with its time.

| After | Retries |
|---|---|
| A wiped node had copied the index, with one store down | All the same |
| A site was refilled while the stores were down, its indexes were deleted, and the other site was lost with its store, and recovered from | All the same |
| A restore into the stores | All the same |
| The tables of two objects were zeroed in both stores | 281 the same, and 71 `retry`. `status` counted both objects as lost |

A wiped store was refilled in 4 s.

## Tests and plants

The ported tests of offloading are as strict as in their patches. Scans are now compared over all their pages, because a page may be short. The test of an empty disk follows the new design,
and checks that old IDs are recalled where it compared the archives' bytes.

Four of object storage's five plants were run, and each was caught. So was a new one, `segment_is_deleted_although_a_store_lacks_it`. We did not run `upload_counts_twice`.

## What remains

- `verify` reads no object's table, and reported nothing for the zeroed ones. Only a lookup or the sample finds such damage.
- The flooded node was sidelined for a few seconds in three of our floods, before storage-96's fix and after it. We could not tell that from starvation.

These were reasoned, and not run:

- A replica that loses its whole checkpoint sets its archive aside, and its fallbacks are then of no use. Without object storage they would be.
- A replica that has both a fallback and a gap below its source's watermark keeps the gap until the fallback goes. A recovery counts it as whole all the same.
- A start no longer notices a missing `watermark` file if over 16 segments are local. The deleted segments then count as damage, and are copied back until the next deletion.
- After a recovery has cut uploads off the log, the leader lists none of those objects until it has uploaded them again.

## What was not read

The S3 adapter, the scans of old records, the simulator's stores, and the test on the faulty disk. No run had a recovery cut an upload off the log after a deletion.
