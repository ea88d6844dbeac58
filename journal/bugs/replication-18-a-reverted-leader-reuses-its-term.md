# replication-18: A leader that is reverted with its memory logs other entries under the same term and index

**Status:** Open. It needs a revert with memory, which the documents forbid.

## How it showed
In the simulator, a1 led, settled a transfer after a snapshot, and was reverted. It logged a new transfer before the first heartbeat arrived, noticed the revert, and exited. Once it had started
again, it took its own entry for the one that its peers had committed, and committed it. No link need be cut: it also happened when a1 exited 1.4 ms after it woke. In one seed of ten, a1 had
executed the wrong entry before it noticed anything. The simulator stops there, so what the clients then see was not observed.

## Cause
Raft takes two entries with the same term and index for the same, because a leader never forgets what it has logged in its term. A start ends a leader's term, and a revert does not.
A leader also logs entries of its own accord, so an idle ledger is not safe either.

## Fix
None was built. A process that notices the revert could cut off the entries of its own term that it does not know to be committed. That misses one which has already counted its followers'
acknowledgements of the forgotten entries, or which is rebooted before it notices. A full fix needs appends and acknowledgements to carry a hash of the log, and a way to replace entries that differ in nothing else.

Until then, empty the data directory of a reverted machine, once the others serve.

## Tests
`reverted_leader_logs_a_transfer_before_it_hears_from_anyone` is expected to fail. It fails in 18 of 18 seeds with either placement of the roles.

## Cost
None.
