# Ways to tell a damaged write from a torn one

`disk.c` times each way with six writers on one disk. Its first lines say how to run it, and [decision 172](../../decisions/172-one-fsync-with-stamped-sectors.md) has the results.
