# operations-891: A repeated recovery starts survivors that lack the old history

**Status:** Open. No fix was tried.

**Found by:** The model that fixed [promises-840](promises-840-the-simulator-took-the-last-whole-copy.md#also-seen), in the simulator only.

**How it shows.** A recovery is interrupted, and the last disk with a partition's whole history is taken away. Repeated with exactly the plan's survivors, `recover` starts them instead of refusing, and the ledger waits. The next run refuses. Putting the disk back mends it.

**Cause.** When it completes a plan, the command looks only for the logs.

**Test.** None.
