# operations-952: The status does not show that the witness's disk is full

**Status:** Fixed.

**Found by:** A model acting as a tester, on a lab.

**How it showed.** After `lab fill-disk witness --leave-mb 0`, the status showed the witness `ready`, and said that the fullest disk had room for 64 GB. The witness exited at the next failover, which failed.

**Cause.** Only data nodes report their space, so the status, the console and `MeridianDiskSpaceLow` know nothing of the witness's.

**On a file system that was really full** (a tmpfs with no free block), the status was as silent. But the witness's own `meridian_disk_free_bytes` was 0, for which `MeridianDiskFilling` pages after 15 minutes.
Four failovers and a restart of the witness all succeeded there. Its log is allocated in advance, and `node-state` grew only within its block. The lab counts bytes instead of blocks, so it refused that write.
A real disk could refuse it too, if the file needs another block or the file system copies on write. That was not run.

**Fix.** The witness reports its space to the data nodes, which only show it, so that a false witness cannot stop transfers. The status, the console and `MeridianDiskSpaceLow` now have it.
The witness makes `node-state` long enough at its start, and reuses segments on a full disk, so it no longer exits ([decision 1040](../decisions/1040-the-witness-keeps-entries-in-its-log.md)).

**Test.** `the_status_shows_that_the_witnesss_disk_is_full`, and `a_witness_whose_disk_is_full_stores_positions_and_the_status_says_what_that_risks`.
