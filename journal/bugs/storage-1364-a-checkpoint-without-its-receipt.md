# storage-1364: A replica that was moving away took a checkpoint without its receipt

**Status:** Open. It fails CI.

**Found by:** The simulator, with seed 1181.

**How it showed.** At 3,345.7 ms, a4 asked for a checkpoint of partition 1 at epoch 133, and its disk lacked that epoch's receipt. It released the partition 30 ms later. The run went on, and no promise to a client was seen to break.

**Cause.** The replica was moving to another machine, and replication had asked for its log to be cleared 1.7 ms before. Execution probably still had the earlier view of what was durable.
What a crash in those 30 ms would leave behind has not been examined.

**Test.** `meridian-sim --seed 1181`.
