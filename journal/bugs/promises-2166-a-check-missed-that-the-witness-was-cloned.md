# promises-2166: A check missed that the witness had been cloned

**Status:** Fixed, in the simulator. The product is unchanged.

**Found by:** The simulator, with seeds 2324 and 2913.

**How it showed.** "An entry is answered, but only one site has it", while a site served alone.

**Cause.** In both runs the witness had been cloned onto an empty disk, and the original was later switched off. That is the loss of the witness's disk, which the promise leaves out. The check looked only for swapped disks and replaced machines.

**Fix.** `has_witness_kept_its_disk` is false once the witness has been cloned. This is wider than the two runs need: it also excuses a clone with a copy of the disk, for the rest of the run.

**Test.** Both seeds are among those that `random_faults_break_no_promise_and_reach_every_rare_path` runs.
