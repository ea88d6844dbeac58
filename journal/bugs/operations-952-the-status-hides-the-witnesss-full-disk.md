# operations-952: The status does not show that the witness's disk is full

**Status:** Open.

**Found by:** A model acting as a tester, on a lab.

**How it showed.** After `lab fill-disk witness --leave-mb 0`, the status showed the witness `ready`, and said that the fullest disk had room for 64 GB. The witness exited at the next failover, which failed.

**Cause.** Only data nodes report their space, so the status, the console and `MeridianDiskSpaceLow` know nothing of the witness's.

**On a file system that was really full** (a tmpfs with no free block), the status was as silent. But the witness's own `meridian_disk_free_bytes` was 0, for which `MeridianDiskFilling` pages after 15 minutes.
Four failovers and a restart of the witness all succeeded there. Its log is allocated in advance, and `node-state` grew only within its block. The lab counts bytes instead of blocks, so it refused that write.
A real disk could refuse it too, if the file needs another block or the file system copies on write. That was not run.

**What was done.** The status's line now says that it is about the sites' disks. A fix needs a new report from the witness, which the data nodes now ignore in all but replication and clocks.

**Test.** `known_issues::the_status_shows_that_the_witnesss_disk_is_full`, which is expected to fail.
