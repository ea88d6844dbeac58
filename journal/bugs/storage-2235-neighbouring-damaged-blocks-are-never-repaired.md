# storage-2235: Damaged blocks that are neighbours were never repaired

**Status:** Fixed from version 10 on. The status still does not show damage that no peer can repair; the log and `verify` do.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it showed.** One block of the archive was damaged in site a, and the next block in site b. Each was intact on three replicas, but a minute later `verify` still found all six damaged.

**Cause.** `state_transfer/repair.rs` asked peers for whole records, and no replica had the whole of the record that spans the two blocks.

**Fix.** If no peer can send the record, the node asks each for what remains of it, and joins that to its own part at the sector's edge. It takes the result only if the record's checksum holds.
We did not copy whole packed blocks, as was first suggested, because two lost sectors of a plain file have the same effect.

**Test.** `two_replicas_that_have_lost_neighbouring_blocks_repair_each_other`. The script that showed the bug had all six replicas repaired.

**Cost.** One more kind of request between peers, which is sent only after every peer has failed the usual one.
