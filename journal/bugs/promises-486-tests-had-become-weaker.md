# promises-486: Tests and promises had become weaker after failing runs

**Status:** Fixed, except as the last section says.

**Found by:** Models, by reading the history of the tests and the manual.

## Cause
Each test was changed to pass beside a new wait or rule, and nothing took over what it had checked.

## Fix

| Test or promise | What it had lost | Now |
|---|---|---|
| `settle_doubts_about_the_time` | It set every clock and restarted every node, unasked | It sets only wrong clocks, restarts two nodes only if a status asks, and requires the doubt to end |
| The checker's overflows | A hold excused one under rules 4, where it reserves no room | The simulator says when rules 5 were first asked for. `a_hold_explains_an_overflow_only_from_rules_5` |
| `holds.rs` | The post, void and expiry with a closed payee | All three, under rules 4 and across the switch |
| `own_accounts.rs` | `OpeningsPaused` was right for ever after a loss | Only until the quota is set again, which the workload now does |
| The recovery's dry run | A survivor that runs | Running survivors get `not_confirmed`, and then serve |
| `holder_reaches_the_other_site_and_not_the_witness` | Site B's votes could give the service, in place of its contact | Site B is evicted. One machine gives a refusal, and all three give service |
| `recovery_does_not_pay_..._while_the_witness_was_down` | Isolation hid whether the leader waits | No epoch may commit. A second script has the wait without the isolation |
| The first test of `slow_links.rs` | An eviction could give the service, and only b1 was asked | No eviction, every node's view, and a transfer without b3 |
| `slow_commits_do_not_cap_the_rate` | Transfers | A second script sends them with production's dedup window, and passes. So the cap was the simulator's |
| The scripts' `pay` | An operator paid, whose audit entry adds an epoch that can hide a stale read | The owner pays |
| The status's topology | Its check, when the node was split into stages | `status_never_has_an_older_topology_than_its_node` |
| The simulator's links | They tell a gateway of each loss, and real ones may not | `transfer_that_a_link_drops_unnoticed_gets_retry_by_its_deadline` |
| The faulty disk's salvage | Failed truncations | The long run injects them, although today's salvage truncates nothing |
| A slow disk's 250 ms (F7) | It had become "about 500" | The manual and `drill slow-disk` say 250 again, and two scripts require it |
| A slow machine's 500 ms, a flapping link's one pause, and three aims for speed | They had been reworded or dropped | Restored, with their misses. See [liveness-485](liveness-485-short-flaps-cost-two-pauses.md) |

The stricter step for the clocks failed at once, on 2 of 600 seeds with payments: every clock was right, and holds waited for ever. The old step had hidden that by restarting all nodes.
A model acting as a tester met a like wait on real processes, and the clocks' rules have been changed since.

The black-box check had two false alarms. A disaster now waits for the background bench's first answer, so the excuse for an empty history is gone.
A node that is sidelined while the disks are full must return and then answer, like one that was sidelined before. The test that needs root now says when it is skipped.

## Not done
- **The cause of one failure of `a_time_ordered_id_that_has_left_the_disks_is_not_decided_again` is not known,** because its output was not kept. Its drill passed 18 of 18 runs on a busy machine:
  six plain, four on two cores, two on one core, and six with nodes frozen for over a second. On one core, its wait of 60 s for a deletion took about 40. That wait is the suspect, and now prints what the status waits for.
- `bench` still passes however slow it is. Some safety rules still have no test of their own.
- Rolling upgrades and rollback (O8) are still withdrawn. The list of promises marks that as broken.
