# replication-532: With two slow machines in one site, some answers take 20 ms

**Status:** Fixed. It came with [wide quorums](../decisions/530-wide-quorums.md).

**Found by:** The simulator, in seed 4 of `two_slow_machines_are_sidelined_and_no_site_is_evicted` with rotating roles.

## Cause
Both machines are sidelined. A commit used to need only the site's third. It now needs a second, or else the witness, which is 10 ms further. In one tenth of a second, over 5% of the reads took 20 ms.

A commit on one machine of a site, without the witness, is just what a reverted machine can lose. So the commit must take that long. But a call also waited up to 4 ms for its epoch, because nearly empty epochs are twice as far apart.

## Fix
They are not while two replicas of one site are sidelined. A light load then costs up to twice as many epochs, which is no more than a heavy one has.
[An interval of 0.5 ms](../experiments/pacing/shortest-when-slow.patch) whenever an epoch takes over 10 ms passed too. We rejected it, because it would give every slow cluster eight times the epochs.

## Tests
That script had been allowed one slow tenth of a second in ten, and again allows none. It then failed 4 of 36 runs without the fix, and passes 60 of 60 with it.
`two_slow_machines_of_a_site_cause_no_slow_answers` watches for 30 s. It failed 5 of 5 runs, and passes 10 of 10. The machine was too busy to time 2 ms on a lab.
