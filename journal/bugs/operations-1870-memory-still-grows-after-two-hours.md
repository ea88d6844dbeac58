# operations-1870: A node's memory still grows after two hours of payments

**Status:** Open. The live heap is bounded, but no bound on resident memory has been shown.

**Found by:** `testing/soak.py`, in [its first run of two hours](../reports/1871-the-long-run-and-the-frozen-sample.md).

**How it shows.** At 1,000 confirmed payments a second, each node grew by 180 to 440 MB in the last 103 minutes, with no plateau. That is about 50 bytes for each payment.
Two shorter runs, in which the allocator gave freed memory back, grew by 20 to 30 bytes a payment. If that never ends, it is 3 to 7 GB an hour at 40,000 a second (calculated).

**What is known.**

- Three quarters of the long run's growth came in 38 steps of 21 to 76 MB, most of them near a segment's 32 MB. So that part is probably large buffers that the allocator keeps.
- The rest follows the payments and not the time, and needs neither object storage nor backups.
- The ID filters explain about 4 bytes a payment, and stop at `filter_memory_mib`. [1572](../reports/1572-a-search-for-memory-that-grows.md) lists the other bounded tables, some of which may still have been filling.

**A heap profile,** which a model took through 9 million payments, found no table that leaks. The live heap went from 184 to 238 MB, and only the ID filters kept growing. Resident memory was about three times the heap, in the allocator's arena.
Its growth fell from about 70 bytes a payment in the first 3 million to between 10 and 15 afterwards, so the figure of 3 to 7 GB an hour extends a warm-up. There was still no plateau at 11 million. Purging lowered the level by a third, but not the slope.

**The fix to try.** Export the live heap beside the resident size, judge the soak on both, and let the allocator purge.

**Test.** `testing/soak.py` exits with 1 for it. [`memory_grows_beyond_the_live_heap.py`](../../testing/known_issues/memory_grows_beyond_the_live_heap.py) is expected to fail too, but its margin is thin: 27 bytes a payment, where it allows 20. CI runs neither.
