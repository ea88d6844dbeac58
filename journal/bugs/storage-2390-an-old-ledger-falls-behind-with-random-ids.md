# storage-2390: With random IDs, an old ledger fell behind

**Status:** Much reduced. The reads for each ID still grow with the logarithm of the history, so a slow disk sets a limit: see [Capacity](../../docs/capacity.md#an-old-ledger).

**Found by:** A model, from the manual's own calculation.

**How it showed.** After a day at full load each new random ID read two or three filters from the disk. In a scale model on real processes, the rate fell to that of the disks' reads, divided by 2.5.

**Cause.** A filter was either wholly in memory or not at all, and nearly all IDs are in the one or two largest, which never fitted. The default also gave the filters 512 MiB, whatever the machine had.

**Fix.** Memory holds a few words of every filter, and by default the filters get half of what the node does not otherwise need ([2391](../decisions/2391-a-few-words-of-every-filter.md)). No file changes.

**Test.** `a_few_bits_of_memory_for_each_old_id_spare_most_new_ones_a_read` and `a_start_reads_a_large_filter_in_steps_and_finds_every_id_meanwhile`.

**Cost.** An old node uses more memory by default. After a start it reads its filters at about 60 MB/s, and makes more reads until it has them.
