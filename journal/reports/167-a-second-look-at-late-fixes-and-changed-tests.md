# 167: A model's second look at late fixes and changed tests

A model that wrote none of them read these changes, and traced two failed simulations. No other model has read its own three changes.

## The two failures
**`later_recoveries_keep_the_first_cut`** was 14 ms late, because [a leader was slow to notice a fetched checkpoint](../bugs/replication-67-a-leader-was-slow-to-notice-a-fetched-checkpoint.md).
The leader was changed, and the script was not. With production roles, 1 of 400 seeds failed before, and none after.

**`meridian-sim --payments --seed 2041`** exceeded the simulator's budget of bad disks. An emptied witness reached its floor in memory, and was killed 18 µs later, before it had stored that.
The simulator already counted its disk as sound, and spoilt all of site A's. Three voters' disks then showed a loss, and the ledger rightly waited.
The witness now counts as a bad disk until its disk has dropped the loss. A witness that never dropped it would keep a run from returning to normal, and so fail it.
`witness_counts_as_a_bad_disk_for_as_long_as_its_disk_admits_a_loss` failed 8 of 12 runs before, and none of 60 after.

## The review
| Change | Verdict |
|---|---|
| 423f480e, an empty machine does not answer for its site | Right. The empty replica cannot fill itself from the old logs and then answer, because it takes entries only from replicas that have rejoined. Its tests demand more than before |
| 7095f1fe, a clock is believed five times | Right, and the fault model states the limit. Its script fails without the rule |
| b8041ac8, rotating and revoking | No fault found, by reading alone |
| 3095da94, two setups in `damage.rs` | They demand what they did. The two `old_and_damaged_disk_*` scripts fail in 10 of 10 runs without `stranded_end`, with the rotating roles that the test of the rules uses. With production roles they pass without it |
| `await_expiries` sets clocks right | Right. The ledger's time follows the lower median, so with half the clocks stopped no hold can become due. Fewer slow clocks are left alone. The promise that a hold ends needs that condition when it is published |
| d9a453f4, the upgrade drill's lookups | Its reason holds, but it was **less strict**: every lookup trailed its transfer by the first phase and the stop, so none raced with a transfer, or reached those after the switch. The drill now also looks transfers up as they are sent. That change was compiled, and not run |
| 789b15eb and 01b4d939, the sentinel's signal and a wait for a port | As strict as before |

One gap is left. A replica that admits a damaged log, and is not empty, still answers for its whole site. Harm takes old disks in all of the other site as well, which is
[fault A](../../docs/failures.md#a-a-quorums-disks-go-back). `has_site_answered` could treat such a replica as an empty one.
