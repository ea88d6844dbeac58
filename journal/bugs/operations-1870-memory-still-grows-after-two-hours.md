# operations-1870: A node's memory still grew after two hours of payments

**Status:** Fixed for payments. With object storage and backups, `testing/soak.py` has not passed yet: see below.

**Found by:** `testing/soak.py`, in [its first run of two hours](../reports/1871-the-long-run-and-the-frozen-sample.md).

**How it showed.** At 1,000 confirmed payments a second, each node grew by 180 to 440 MB in the last 103 minutes, with no plateau. A heap profile through 9 million payments found no table that leaks.
Resident memory was about three times the heap, and grew by 70 bytes a payment at first, and by 10 to 15 later.

**Cause.** The allocator gave each thread pages of 4 MiB for each size of buffer, spread its threads over all the memory that it had reserved, and had been told to return nothing.

**Fix.** A newer allocator, and a thread that has a lasting surplus returned ([2390](../decisions/2390-the-allocator-and-a-bound-on-its-surplus.md)). The heap and the ID filters are now metrics.
Over 50 million payments the largest node stayed between 890 and 995 MiB, beside its filters. The script that had shown 27 bytes a payment measured 4, which is the filters.

**Test.** `testing/soak.py`, which now also judges the heap, and leaves the filters out of both figures. CI does not run it.
In a run of 48 minutes and 8.6 million payments, resident memory levelled off, at 913, 1,074, 1,180 and 1,141 MB by quarter, and so did the open files. **The run failed for the heap's peak,** which was 454, 611, 598 and 690 MB.
In a second, of 26 minutes and 6.2 million payments, the memory and the heap's peak levelled off, and **it failed because the log rose by one file,** from 301 to 335 MB.
Its nodes' median heap was still rising, by 10 to 125 MiB after the first four minutes, which it does not without object storage. The caches of stored records, which stop at 192 MiB, would explain that, but we have not shown it.
Neither run had a wrong answer. The full two hours have not been run.

**Cost.** None that we could measure in CPU or latency. We have not timed the moment at which memory is returned.
