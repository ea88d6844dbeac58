# promises-9: The simulator took the copy of a machine that started last for the later one

**Status:** Fixed. The fault was in the checker, and the product did not change.

**Found by:** A random run of the simulator.

## How it showed
Random seed 1002326, with three machines a site, failed on `28ff6c0a` with "b2 learns of entry 240 without a consistent majority".

## Cause
A clone of a2 started but was cut off. The original then restarted, rejoined, and stopped when it met the clone. The clone rejoined 345 ms after that, and acknowledged the entry.
The checker orders a machine's incarnations by their first packets, so it held that the others had met a later a2. But the clone's restart recovery came after all that the original had done.

## Fix
An incarnation does not count as later than one that rejoined after its last packet. Without a clone that never happens, so the check of ordinary restarts is the same.

## Tests
The seed failed without the change and passed with it, on the same product code. Any change to the core gives the seed another run.

## Cost
None.

## Review
A second model read the seed's full trace, and agrees that it was a false alarm. The original stopped at 2134 ms, the clone rejoined at 2480 ms, and entry 240 was proposed at 2517 ms, so no process could have forgotten it.

The old and the new checker were run without each of the rules `forget`, `compare_incarnations`, `incarnation_order`, `outbid` and `refuse_clones`. The same runs failed with the same messages: all 140 runs of their 14 scripts,
and 2, 2, 0, 0 and 2 of 100 random seeds, five of them by this check. By reading, the new checker misses one case: a copy that finishes its recovery, and is paused before its next heartbeat until its rival has run and stopped.
