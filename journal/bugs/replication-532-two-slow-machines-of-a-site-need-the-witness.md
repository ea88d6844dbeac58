# replication-532: With two slow machines in one site, some answers take 20 ms

**Status:** Open. It is a cost of [wide quorums](../decisions/530-wide-quorums.md), which we kept because they prevent a loss.

**Found by:** The simulator, in seed 4 of `two_slow_machines_are_sidelined_and_no_site_is_evicted` with rotating roles.

## Cause
Both machines are sidelined. A commit used to need only the site's third. It now needs a second, or else the witness, which is 10 ms further. In one tenth of a second, over 5% of the reads took 20 ms.

A commit on one machine of a site, without the witness, is just what a reverted machine can lose. The time could be won back only elsewhere, as in the pacing of epochs. That was not tried.

## Tests
That script keeps its other checks, and all of them for slow machines in different sites. For one site it allows one slow tenth of a second in ten, the most that 36 runs showed. The old limit of none has moved to `two_slow_machines_of_a_site_cause_no_slow_answers`, which is expected to fail.
