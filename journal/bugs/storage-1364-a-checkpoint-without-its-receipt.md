# storage-1364: A replica that was moving away took a checkpoint without its receipt

**Status:** Not a fault of the node. The simulator's check was wrong, and is replaced.

**Found by:** The simulator, with seed 1181 at `c4baa6b2`.

**How it showed.** At 3,345.7 ms, a4 asked for a checkpoint of partition 1 at epoch 133, and its disk lacked that epoch's receipt.

**Cause.** The receipt had been durable. The partition then moved away, and replication cleared its log 1.7 ms before execution asked, which hears of that 3 ms later in this run.

**Why no harm follows.** A log is cleared only once the topology without this replica is stored. A node that starts with that topology ignores the partition's checkpoint and deletes its files (`Remains::Files`),
and it holds the partition again only after that. The same disk, with a checkpoint and no log, follows every move whose checkpoint was asked for a moment *before* the clearing, and the check always allowed that.

**Option rejected.** Replication could wait for execution before it clears. That adds a state and a message, and leaves the same files after a crash.

**The new check** demands, as before, that the receipt is on the disk. Its one exception is a node that is no longer in the group, and whose log had this very entry when it was cleared, with nothing written since.
