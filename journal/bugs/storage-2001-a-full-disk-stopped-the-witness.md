# storage-2001: A full disk stopped the witness

**Status:** Fixed.

**Found by:** A model, at `ee03c792`, on real processes.

**How it showed.** Another program kept the witness's disk full. After about a minute of positions the witness exited, and the lone site with it.

**Cause.** The upkeep deleted free segments whose length did not fit before it had made others, and the other program took their space.

**Fix.** The witness keeps three spare files of 256 KiB. Positions go round in those when no new file can be made. Entries are written only while all three exist, and the upkeep deletes nothing while one is missing.

**Test.** `a_new_witness_whose_disk_stays_full_goes_on_storing_positions`, and `a_full_disk_refuses_entries_whole_and_positions_overwrite_none`, which also restarts on the full disk.

**Cost.** 768 KiB of disk. Replaying the first report no longer reaches its situation, because a lone site now refuses transfers beside a full witness.
