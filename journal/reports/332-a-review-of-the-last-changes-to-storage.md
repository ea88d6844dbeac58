# 332 A review of the last changes to storage

Model-reviewed: the changes to `store`, `objects` and `replica/storage.rs` from 229cab29 to 9e6ae786. It found one bug,
[storage-103](../bugs/storage-103-a-damaged-increment-cost-a-copy-that-the-log-could-mend.md), which is fixed.

## A damaged increment, after segments have been deleted
Each lab had one partition, a million accounts and a `keep_local` of 1 MB. b3 was down for 35 s at 18,000 transfers a second. The lab was then stopped, and one bit of an increment was flipped.

| Damaged on | 229cab29 | After [307](../decisions/307-a-deletion-needs-only-the-newest-checkpoint.md) | Fixed |
|---|---|---|---|
| a1 | Not run | Serves, and `verify` passes | Not run |
| All five that have the newest entries | Not run | The same | Not run |
| Those five, and b3 is wiped | Serves, and `verify` passes | **Waits for a checkpoint that no node has** | Serves, and `verify` counts every transfer |
| a1, a recovery's only survivor with data | `recover` reads it, and asks for a second machine | **`recover` refuses it as damaged** | Recovered, beside an empty a2 |

The fixed build failed both cases at first. In that lab b3's last checkpoint was later than the others' lowest files, so their logs did not reach those. With no watermark and every segment present it failed alike.
The last column is therefore for the second increment. Damage on every replica to a file that no log covers has always needed a backup.

A node that sets its partition aside keeps its entries, term and vote, and loses its bootstrap mark. `an_increment_lets_a_segment_go_and_damage_to_it_costs_no_record` now checks that.
The test that 307 changed was less strict than the old one, and the bug's test restores what it had covered. Its changed plant still plants its bug.

When b3 returned to a restarted and idle lab, site b deleted its segments, and site a had not after 60 s. All had after 25 s of load. The likely cause is that a restarted replica compacts its stored log
only once every peer has reached the checkpoint from which it started.

## What held
All of this is by reading, except where a run is named.

| Change | Finding |
|---|---|
| Checkpoints of 25 files | Fallbacks, state transfers and offline readers take the count from the stack or from one constant. A start or a copy can read three times the image, which was not timed |
| Fsyncs of 1 MiB | Their places are a subset of the small steps' places, so under 1.25 MiB of a segment is in doubt. A start writes 1.5 again |
| Scans of queued batches | A batch is listed before its scan is queued, and until it is confirmed. The reader looks at the confirmed end again after a miss. Truncation touches no confirmed byte, and a move waits for the scans |
| 3 MiB ahead of the archive while draining | The disk reports every MiB, and unstable records do not count, so it cannot deadlock. Nodes turn away from a replica that is behind. With the bound at 600 bytes, 100 random simulations passed |
| Bounded merge steps | The work that is put off is still owed, and the thread rests once it is paid |
| The S3 and folder adapters | A 403 now passes the test of `If-None-Match`. Every upload repeats that test, and reads the object first, so only a race between two histories could overwrite one |

## Left as it is
- Each file of a checkpoint or a fallback stays open: 450 for six partitions with two fallbacks each. With over a dozen partitions on a node, that can exceed the 1,024 that are reserved for the store. It matters only under a limit far below the unit's 524,288.
- Random simulations never draw a small `unarchived_bytes_catching_up`.

Not tried: the faulty disk, a real S3 server, a drained leader's latency, and the fix with 30 million accounts.
