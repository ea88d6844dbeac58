# replication-2000: The witness acknowledged entries that it dropped

**Status:** Fixed, by [decision 2010](../decisions/2010-a-lone-site-stops-before-its-witness-is-full.md).

**Found by:** Two models, each by itself, at `ee03c792`, on real processes.

**How it showed.** Site B was down, and another program filled the witness's disk for 15 s. Once space had been freed, the status called site A protected. Its destruction then lost about 12,300 of 13,582 acknowledged transfers. One flipped bit in an old segment did the same.

**Cause.** On a full disk the log left a write's entries out, or overwrote a segment that had some, and told nobody. Only a pull could show the hole, and a site that is down never pulls. No test saw it, because the lab's full disk did not see `fallocate`.

**Fix.** A write with entries that finds no room fails whole, and replication forgets those entries unacknowledged. The witness reads its entries back all the time. A file that has been deleted under it counts as lost, and a segment that could not be searched is no longer taken for an empty one. The log allocates through the C library, where the lab can refuse it.

**Test.** `a_full_disk_refuses_entries_whole_and_positions_overwrite_none`, `witness_whose_disk_was_full_has_every_answer`, `witness_finds_an_entry_damaged_that_nobody_asks_for`, and the long `a_witness_on_a_file_system_that_is_really_full_keeps_running_and_has_every_answer`.

**Cost.** The scrub reads up to 13 MB/s while the witness keeps entries. Damage can go unnoticed for one pass, which is at least 22 minutes for 16 GiB (calculated). The scrub reads through the page cache, so it finds rot under a cached page only once that has been evicted.
