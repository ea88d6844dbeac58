# storage-2235: Damaged blocks that are neighbours are never repaired

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** One block of the archive was damaged in site a, and the next block in site b. Each was intact on three replicas, but a minute later `verify` still found all six damaged. The status said nothing.

**Cause.** `state_transfer/repair.rs` asks peers for whole records, and no replica has the whole of the record that spans the two blocks.

**The fix to try.** Repair packed blocks as blocks, since each has its own checksum. Show damage that stays unrepaired in the status.

**Test.** [`neighbouring_damaged_blocks_are_never_repaired.py`](../../testing/known_issues/neighbouring_damaged_blocks_are_never_repaired.py) is expected to fail.
