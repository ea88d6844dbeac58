# 362 `verify` samples the IDs that do not fit in memory

**Status:** Replaced by [552](552-verify-compares-every-id.md).

## The problem

To show that no ID was decided twice takes memory for every ID, and a day of full load has 576 million in each of six partitions.

## The options

The numbers are calculated.

| Option | Why not |
|---|---|
| Read the archive once for each share that fits | 69 readings for a day of history, and the time grows with its square |
| Sort on the disk | A twentieth of the archive, which with object storage is more than the disk has |
| Merge the ID index, which is sorted | An index that has lost an ID is the likeliest cause, and would hide it. Old time-ordered IDs have left it |
| **Sort in memory, and halve by hash when it is full** | Chosen |

It is exact up to 8 million decisions in a partition. Beyond that it finds a fault that repeats many IDs, and a single one only by chance. The verdict says what share was compared.
