# operations-50: A fallback that one recovery had left behind made the next refuse, as if there were two histories

**Status:** Fixed, in two steps. [The second](#the-second-fix) lets the first recovery use that fallback.

**Found by:** The author of the fix of operations-43.

## How it showed
The author of [operations-43](operations-43-a-recovery-ends-an-outage-too-early.md) suspected it, and a script showed it. One machine's fallback had site B's only copy of partition 1's last commits.
That machine's log became unreadable, and site A was lost. The recovery gave those commits up, as its verdict warned, and the fallback stayed on the disk. Before the outage had ended, more was lost,
and a second recovery could not use that machine's new copy. It refused, because "the survivors disagree about what partition 1 has committed", although another survivor had a consistent state.

## Cause
A recovery looks at a fallback only when it gives up the replica's present copy, and deletes only those that it has looked at. A replica without a log has no copy to give up. The second recovery
went back to the leftover fallback, whose commits the new ledger had replaced.

## Fix
A recovery does not go back to a fallback from before an earlier recovery, if a log that has committed since that recovery contradicts it. It empties that replica instead, which also deletes the fallback.
Logs that have diverged in any other way are still refused.

We did not make the first recovery use or delete the fallback. A directory that has lost its log may also have lost the topology by which a fallback is read, and the plan then never hears of it.
The first recovery therefore still gives up commits that only such a fallback has. That takes the loss of the serving site during a catch-up and a damaged disk in the other, and the verdict counts that machine as lost.

## Tests
Without the fix, the script `second_recovery_passes_over_a_fallback_whose_commits_the_first_gave_up` ended in that refusal in 6 of 6 runs. With it, it passed 12 of 12. We ran nothing on real processes.

## Cost
None. No format changed.

## Review
A second model read the fix, and found no way for it to hide two histories. It passes over only a fallback that ends before an earlier recovery, and at that recovery an operator chose the history. Present logs are compared as before.

A third model added `recovery_keeps_the_commits_in_the_fallback_of_a_machine_that_has_lost_its_logs` for the limit under "Fix". It fails in 12 of 12 runs, as expected.

A testing model who did not write that script checked it. The half that it shares with the existing script was moved without a change, so that script is as strict as before, and it passed 10 of 10 runs. The new one failed 6 of 6, for its stated reason.

## An attempt that failed
We let the first recovery use that fallback, and did not keep the change. It had two parts, and we made the first only in the simulator's directory.

- A directory that has fallbacks but no stored topology is read with the cluster's initial one, as a founding disk is.
- Before the plan chooses its logs, a replica with an empty log goes back to its newest fallback. The directory must be of the same ledger, and its topology must have the same earlier recoveries as the plan's.

The expected failure then passed in 8 of 8 runs, so **that script alone does not show that a fix is right**. So did 100 random seeds, but none of them put a fallback back.
Two unit tests of the plan, which were written to attack the change, both failed:

| The fallback has | The plan |
|---|---|
| An entry of term 5, while the other survivors are in term 2 | Appended entries of term 3 after it. That breaks Raft's order of terms in the only log that is kept, and the cut relies on that term too |
| A voter that was added in a topology which no other survivor has stored | Began its change of voters from a set with a machine that the new ledger does not have |

The cause is the same in both. The plan takes its term and its topology from the survivors' present state, which is never older than a fallback on the same disk. A machine that has lost its logs has lost that state,
and a fallback holds no copy of the topology. The term could be taken from the fallback too. The topology cannot be, so such a fallback would still have to be passed over.
By reading, so would any on a directory that has no topology and cannot use the initial one, because its machine was added later or the ledger has been recovered before.

A version with those guards would thus keep the commits in some cases only, and we did not build it. Its mistakes would damage the one log from which the new ledger starts, whereas the present loss is announced.
A complete fix needs each fallback to store the node's topology. The script `second_recovery_passes_over_a_fallback_whose_commits_the_first_gave_up` would need another setup too, because under the attempt it found no leftover fallback in 8 of 8 runs.

We also considered a refusal, and did not build it. Its only way out would be to give that fallback up, which the operator already accepts with the verdict's warning.

## The second fix
Each fallback stores the node's topology, and a replica that has lost its log goes back to its newest fallback before the plan chooses its logs: see [140](../decisions/140-a-fallback-stores-its-topology.md).

The expected failure is an ordinary script, which also demands service afterwards. It failed in 6 of 6 runs without the fix, and passed 6 of 6. A second script starts that machine first.
Four tests of the plan cover the two attacks above, an earlier recovery and another ledger. `a_machine_that_has_lost_its_log_is_recovered_from_its_fallback_too` runs on real processes.
The script of the first fix removes the topology from its fallbacks, as in data format 16, so that one is still left behind.
