# liveness-17: A leader that waited for a dead witness did not let it be replaced

**Status:** Fixed.

## How it showed
On real processes we killed site B, and then the witness and a1. The new leader waited for *the witness or the other site to store the change of leader*. `machines replace witness` got no answer until its timeout.
Only a witness at the old address could have ended the wait.

## Cause
The fix for [promises-4](promises-4-recovery-pays-a-declined-transfer.md) holds back a new leader's requests until somebody outside its site knows of its term. The same test also held back changes of the topology.

## Fix
A change of the topology no longer waits for that. It answers no member's request, so a recovery cannot reverse an outcome through it. Requests still wait, until the new witness has stored the term.

## Tests
`a_leader_that_waits_for_a_dead_witness_lets_it_be_replaced` failed without the fix with "the witness is not replaced". With it, the command succeeded in the same run on real processes.

## Cost
None that we know of. Speed was not measured.
