# 77 Skip needless full checkpoints, and grow log files a page at a time

**Status:** Its limits are superseded by [1320](1320-a-checkpoint-is-due-by-replay-time.md). It corrects [41](41-incremental-checkpoints.md).

- The benchmark reported 14,123 bytes written for each transfer, largely because Linux charges for a whole cached folio at each small write.
- Growing log files a page at a time made the count true, and not counting new accounts as changes saved a full checkpoint after each import.
- The figure is now 4,182 bytes. A transfer keeps 1,118 bytes on six replicas, so a run of 30 minutes needs about 100 GB.

## The problem
`disk_bytes_written_per_transfer` said 11,000 to 14,000, we believed 2,700 ([43](../reports/43-peak-throughput-on-one-machine.md)), and the one disk limits
the highest rate. Linux counts for each thread, and each of the store's jobs has its own, so we read those counts.

Bytes for a transfer over all six replicas, in `meridian bench --seconds 100`, one run each:

| | Before | After |
|---|---|---|
| The archive | 989 | 988 |
| The index | 221 | 220 |
| Checkpoints | 1,890 | 738 |
| The log, as we wrote it | 1,471 | 1,473 |
| The log, as Linux counted it | 11,378 | 2,165 |
| **`disk_bytes_written_per_transfer`** | **14,123** | **4,182** |
| What the device took, from everything on the machine | 6,022 | 4,788 |
| CPU µs | 202 | 201 |

## A whole image, written for nothing
A whole image was due once the changes were half the size of the last one ([41](41-incremental-checkpoints.md)). But new accounts counted as
changes, though a whole image holds them too and so saves nothing. After 30 million openings, every replica wrote its whole ledger again.
The rule now allows for the growth. That removes a rewrite after each large opening, and nothing from a long steady run.

## The log's count
Linux caches a file in folios as large as the writes that first filled it, and charges for a whole folio whenever one is dirtied
([40](40-split-the-log-into-groups-of-1024.md)). The openings wrote large batches, and those files were then reused for writes of 8 KB.

| Option | |
|---|---|
| `O_DIRECT`, in sectors | It would also spare most of the 700 bytes in partly filled pages. But reads would have to be direct too, and a start would lose the cache. Not built |
| Drop a file from the cache before its reuse | Each write must then read or pad its last page. Not built |
| **Grow a file a page at a time** | Chosen. A reused file is written as before |

**This makes the count true, and saves the disk nothing.** The device's gain is the checkpoints'. The count is now what we write,
rounded to pages, and is a little under the device's, which has the file system's own writes too. It will overstate again after a
start with a cold cache, which reads the files back into large folios.

Our first try did this only for files that the process had created, and Linux counted 3,704. The one file in seventeen that it
missed, which a start finds, was the rest. We had also guessed that small folios would save CPU, and they saved none that we can see.

## What we left
Most of a log entry or a record is a random ID and two random account numbers, 36 bytes that no encoding shrinks. By arithmetic,
dropping length bytes and flags would save about 5% of either, and a shorter ending for a debit 3% of all. We built neither.

## Thirty minutes do not fit on 75 GB
A transfer keeps 1,118 bytes on six replicas, so 72 million keep 81 GB. With the openings (4 GB), the logs (7 GB) and the checkpoints
(6 to 8 GB), the run needs about 100 GB, before and after. 75 GB holds 20 minutes. To fit, the archive would have to lose a third.
