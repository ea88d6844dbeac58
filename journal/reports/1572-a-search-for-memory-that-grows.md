# 1572 A search for memory that does not level off

A model read the maps and queues that the core and the runtime keep, most of them only by their declarations, and found none without a bound. **That is no proof,** and [a later run of two hours](1871-the-long-run-and-the-frozen-sample.md) found growth.

| What fills slowly | Its bound |
|---|---|
| The ID index's filters | `filter_memory_mib`, which takes two hours at full load, and days at a light one |
| The caches of object storage | 192 MiB |
| Each partition's window of the log, its dedup window and its memtables | 8 MiB, two generations of 32,768 decisions, and 200,000 IDs |
| Entries since a checkpoint | 400,000 in a node |
| The dates of openings | None, but 16 bytes for each cut-off in which accounts were opened |

The allocator returns nothing to the system, so a node's memory shows the most that it has ever needed.

| Run, on an overloaded machine | The largest node's memory, MB |
|---|---|
| 1,000 payments a second for 6 minutes | From 282 to 592, and **still rising** |
| 1,500 a second, in rounds of 150 s that each read every feed from its start | 489, 621, 1,076, 1,124, 1,301, 1,321, 1,322, 1,323. Four of the last five rounds sent no payments, because that reading timed out |

So neither run shows a plateau under load. The second was the script's first version, which now sends one unbroken load.
In the first, the archive, the log, the checkpoints and the open files (270 to 357) were still growing too, and no record had yet left for a store. Its checks of the answers found nothing.
