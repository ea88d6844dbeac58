# liveness-17: A leader that waited for a dead witness did not let it be replaced

**Status:** Open again since [wide quorums](../decisions/530-wide-quorums.md). Two machines without the witness elect nobody, so nobody can log the replacement. That wait [guards a transfer](#why-it-must-wait).
The way out is an empty witness under the old name and key, or `meridian recover`. The fix below still holds if all three machines of the site run.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
On real processes we killed site B, and then the witness and a1. The new leader waited for *the witness or the other site to store the change of leader*. `machines replace witness` got no answer until its timeout.
Only a witness at the old address could have ended the wait.

## Cause
The fix for [promises-4](promises-4-recovery-pays-a-declined-transfer.md) holds back a new leader's requests until somebody outside its site knows of its term. The same test also held back changes of the topology.

## Fix
A change of the topology no longer waits for that. It answers no member's request, so a recovery cannot reverse an outcome through it. Requests still wait, until the new witness has stored the term.

## Tests
`a_leader_that_waits_for_a_dead_witness_lets_it_be_replaced` failed without the fix with "the witness is not replaced". With it, the command succeeded in the same run on real processes.
That test now changes the leader without a death. Its old steps are in `a_lone_site_that_has_lost_its_leader_lets_a_dead_witness_be_replaced`, which is expected to fail.

## Cost
None that we know of. Speed was not measured.

## Review
A second model asked whether a site that has been given up can now replace its witness and pay again. In the scenarios, a site that had restarted could not, because it has no leader. One that had never stopped could,
but also without a change of leader, so this fix did not cause that. [The failures page](../../docs/failures.md) now says so. By reading, a recovery's topology outranks any that a surviving log has.

In the simulator, reads stopped too while a new leader waited for the witness, in 3 of 3 runs, although that page said that they go on. We corrected the page and left the wait. A read needs an entry in a new epoch,
and that entry could complete an epoch whose outcomes a recovery would reverse.

That wait breaks no promise beyond F14, which was given up for the loss of the witness. It takes a change of leader on top of two faults, and refusing is always allowed (B15). It is not forced on every protocol, though.
The site holds the grant, so nobody else commits, and reads could ask each partition's quorum for its commit index instead of logging a barrier. We did not build that second path for reads. It would serve only while every transfer is refused,
and a mistake in it would be a wrong answer. `site_dies_and_then_the_witness_and_then_a_leader` demands reads before the change of leader, `retry` and the reason in the status after it, and service once a witness runs, even an empty one.
The runbook had no row for that reason, and now has.

## Why it must wait
A lone site outlasts the death of a3, so a1, a2 and the witness can settle a transfer. Revert a2 with its memory, and let the other two die. a2 and a3 now see what they see in this bug.
If they logged a new witness, the ledger would go on without that transfer, and nobody would be told. So giving up the witness's memory must be an operator's act.

On a lab, the status waited for *a1, witness to come back*. An empty witness under the old name, key and address ended the wait in 1.4 s, and in 1.2 s if a1 had died first.
