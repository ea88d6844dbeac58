# A start's threads take turns at the disk

A starting node has about ten threads that read the log or write the archives' ends again, 256 KiB at a time. The patch lets only one step reach the disk at once.
It can help only a disk that nodes share, and would slow a cold start on a disk with long round trips. [303](../../decisions/303-catching-up-writes-less-and-evenly.md) has the figures.
