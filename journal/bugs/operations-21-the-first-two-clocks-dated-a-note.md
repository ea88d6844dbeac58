# operations-21: The first two clocks that a node heard dated its note, although it had heard right ones since

**Status:** Fixed.

**Found by:** A random run of the simulator.

## How it showed
A random run of the simulator (seed 5229 at `1d2c90ad`) had two fast wall clocks among six. A dry run of a recovery said that nothing acknowledged in the next 32 s could be lost, and would have lost it.
Until a few commits earlier, the simulator had excused any verdict after two wrong clocks.

## Cause
A node's first `up-to-date` note states the time at which it started. It took that time once it had two clocks, its own and that of the first peer to answer, and kept it until it had caught up.
The beginning of each later interval was kept in the same way.

## Fix
Until it is used, a kept time moves back whenever the clocks that the node hears now, less the time that has passed, give an earlier one.

## Tests
The script `node_notes_a_true_time_although_the_first_clock_that_it_heard_was_ahead` failed 10 of 10 seeds without the fix. The seed passes too.
Its first draft kept the node cut off for up to 1.5 s, and failed 1 of 18 seeds with the fix: the node had caught up while it still heard only the two wrong clocks. That is what remains of
operations-4, so the longer cut became a script of its own, which is expected to fail.

## Cost
None measured. A note can only become earlier, which means more resending. If every clock that the node hears is ahead, the time is still too late: see operations-4.

## Review
By reading, a second model found no fault in the fix, and accepted the split of the script: the case that failed keeps its check and is a known issue.
With seed 1, the shorter cut passed, and the longer one failed for the stated reason.
