# No flood of entries in a stall

**This patch has been neither compiled nor tested.** It follows from one run, which [1321](../../decisions/1321-a-site-that-is-far-behind-copies.md) describes.

Once commits have stopped for 180 ms, a leader sends every follower the whole log at full speed, in case the commit waits for it. A site that has no voters can hardly help, and its replay loads the disk and holds its copies back.
The patch keeps such a site throttled, and on its copy.

It needs a test in `crossing.rs` that stalls the witness's disk during a rejoin, and counts the bytes on the link. Mind the entry that replaces the witness, which needs all six replicas if the log has an heir.
