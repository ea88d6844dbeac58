# 93 Simulate disaster recovery with one history for each ledger

**Status:** Current. It tests the design of [87](87-offline-recovery-with-a-new-ledger-id.md), and was written by someone who had no part in that.

- A fifth of the random runs now have an operator who runs the real `recovery::recover` at any moment, names any machines as lost, and is killed between any two writes.
- Each ledger of a run has its own checks and its own history, so the clients' checker stays on after a recovery that gave up commits.
- That found three bugs in the recovery, and reading found a fourth. Two could have kept members from sending lost transfers again. All four are fixed.

## The problem
The simulator's operator used to be perfect. An override came once, at the end, after every fault had been healed. Of 2,100 runs, 19 gave
up commits, and those skipped the clients' checker. So the runs that mattered most were the ones that nobody judged.

A recovery adds a difficulty. The machines that it leaves out may still be serving the old ledger, so a run can have several true histories at once.

## Options
| Option | Why, or why not |
|---|---|
| Kill the lost machines, and cut the one true history back, as we did for the override | A holder that is only paused or cut off could not be simulated, and that is how money was spent twice |
| Let the old ledger run without checks | A plan that says "nothing can be lost" is a claim about what the old ledger does later |
| A second world for each ledger | A machine moves between ledgers, and shares its links, clock and volumes with both |
| **One world, with a set of records for each ledger** | Chosen. A node's turn swaps in its own ledger's records, so every existing check applies to every ledger unchanged |

**The new ledger's history** begins as a copy of the old one's. If the plan says that nothing can be lost, every answer stays in it. Otherwise the
answers since the stated time are recorded as never given, as in the restore drill, and the clients send those transfers again. The ordinary checker
then demands all the rest. If a survivor's disk is an earlier copy of itself, a plan without a risk proves nothing, and all the answers are void.

Four checks span two ledgers:
- If the plan said that nothing can be lost, every commit of the old ledger, even a later one, is in the logs that were kept.
- If the witness went to the new ledger, and the old one's processes have all stopped at some time since, it never has a leader again.
- A recovery is refused as not adding up only if some partition has a commit that no survivor has.
- A ledger that never served passes its risk on to its successor.

P1 is checked for every commit of the new ledger. The entries that the old ledger had committed are exempt, because they were checked there.

**Dry runs.** Only 2% of the runs with an operator both lose commits and state a useful time. So after each fault the audit also makes a plan for
24 random lists of survivors, and holds its claim against the true commits and their times. That reaches a stated time in 11% of those runs.

## What it found
| Runs | What went wrong | The fix |
|---|---|---|
| 61 of 600 | A recovery that gave up commits was killed before it served, and was run again without one more machine. The second plan said that nothing can be lost | A plan repeats the risk of a ledger that has not served |
| 1 of 10,000 | A ledger met a new witness before its first election, and then lost it. Each further run of the command only started the survivors, which waited for that witness | A later grant on a survivor calls for a new recovery |
| 1 of 5,000 | A folder was emptied between the dry run's two readings, and the operator was told to restore a backup | The first reading counts only if the ledger ID is the same |
| By reading | A replica that was still copying a partition lent it a time from before the move, so the stated time was too late | Only a log that reaches the end of the move gives a time |

The first three have scripts, and the last has a unit test. Each fails without its fix.

To see whether the checks can fail, we broke the recovery in 17 ways, and gave each 300 runs with an operator and four seeds of each script.
Chance caught 11, and a script one more. Three of the other five have unit tests: a deposed leader's tail that is kept, a late seal, and the
conversion of any sealed folder, which now has a script too. Nothing here notices a first term that is one too low.
A grant that is wrongly called unwitnessed went unnoticed too, until the audit checked that against the list of survivors.

## Wrong guesses
- In 1 of 7,000 runs the witness lost its disk between the storing of the plan and its own conversion, and the audit found the grant on no disk of
  the witness's. The same state follows if it loses the disk just after its conversion, which the system survives. The audit now counts the two alike.
- Our first fix took a ledger to have served once each partition had an entry of a new term. In 1 of 8,000 runs, a leader wrote such an entry
  and was deposed at once. The entry must now be committed.
- One run of 5,000 never became normal, and at first we left it unexplained. Its leader kept 500 bytes of log under 300 requests a second, and its followers
  copied one checkpoint after another. [91](91-realistic-disks-in-the-simulator.md) has the likely cause and its fix.
- We expected a survivor to answer from an entry that only its own disk has, since the conversion marks the whole kept log as committed.
  It does not, because a gateway starts no call until the partition's leader has committed in its own term. A script now guards that.
- One run lost a site 4 ms after the leader had added that site's second voter, and before the first had heard of it. The cluster waited, as Raft must.
  The simulator now calls a recovered cluster normal only once every replica knows the voters. `meridian status` still says `normal` while a site has one voter.

## What is not simulated
- The command's own refusals while a survivor serves or a lost machine answers. The simulated operator ignores both, which is harsher.
- The loss of the only copy of a kept log, or of the only stored plan, in the middle of a conversion. The answer to that is a backup.
- The completion of an earlier recovery by an operator whose cluster file and survivors know nothing of a later one. No protocol can prevent it.

## Which script became which
The new scripts are in `scripts/recoveries.rs` and `scripts/interruptions.rs`.

| The override's script | Now |
|---|---|
| `voter_is_declared_lost_after_a_power_failure` | `recovery_without_one_voter_after_a_power_failure_loses_nothing` |
| `site_and_another_machine_are_declared_lost` | `recovery_without_a_site_and_another_machine_keeps_every_commit` |
| `site_and_witness_are_declared_lost` | `recovery_without_a_site_and_the_witness_keeps_every_commit` |
| `two_machines_of_a_site_and_the_witness_are_declared_lost` | `recovery_without_two_machines_of_a_site_and_the_witness_keeps_every_commit` |
| `holder_that_never_used_its_grant_is_declared_lost` | `recovery_without_a_holder_that_never_used_its_grant_keeps_every_commit` |
| `machine_of_the_only_site_is_declared_lost` | `recovery_without_a_machine_of_the_only_site_loses_nothing` |
| `witness_is_declared_lost_as_an_epoch_opens` | `recovery_without_the_witness_as_an_epoch_opens_loses_nothing` |
| `lost_site_returns_with_its_disks` | `lost_site_that_returns_with_its_disks_serves_nothing` |
| `lost_machine_returns_with_a_declaration_that_nobody_heard`, `coordinator_dies_with_the_declaration_and_is_declared_lost` | `plan_that_only_a_lost_machine_stored_never_takes_effect` |
| `holder_is_declared_lost_with_its_commits` | `recovery_without_the_holder_states_from_when_transfers_are_lost` |
| `holder_dies_while_the_other_site_catches_up` | `recovery_is_refused_while_the_other_site_catches_up` |
| `holder_dies_while_its_archive_is_copied` | `recovery_drops_archive_bytes_that_no_surviving_log_accounts_for` |
| `claim_from_a_history_that_was_given_up_arrives_late` | `claim_from_the_old_ledger_has_no_effect` |
| `cursor_from_a_history_that_was_given_up_is_refused` | The same name |
| `site_is_declared_lost_in_the_middle_of_a_move` | `removal_finishes_after_a_recovery_in_the_middle_of_a_move` |
| `site_is_declared_lost_as_the_end_of_a_move_is_logged` | `removal_finishes_after_a_recovery_as_the_end_of_a_move_is_logged` |
| `one_survivor_knows_that_a_move_has_ended` | `recovery_keeps_its_copies_when_one_survivor_knows_that_a_move_has_ended` |
| `declaration_is_replayed_after_a_move` | `replay_of_a_recovery_after_a_move_gives_the_same_voters` |
| `random_faults_and_changes_follow_an_override` | `random_faults_and_changes_follow_a_recovery`, in which the old volumes may now return |
| `dead_machine_is_removed_beside_one_that_was_declared_lost` | `dead_machine_is_removed_beside_one_that_was_lost` |
| The three other `coordinator_dies_...` scripts | `recovery_killed_at_any_stage_can_be_run_again`, and the same `..._without_one_more_machine` |
| `named_site_returns_before_a_declaration_that_nobody_heard` | `sealed_volume_that_returns_later_takes_nothing_back` |
| `grant_changes_sites_under_a_declaration_that_nobody_heard` | `killed_recovery_neither_revokes_nor_hides_a_later_grant` |
| `dead_coordinator_is_not_replaced` | `sealed_machine_is_replaced_like_a_dead_one`, since that is now safe |
| The five others about pledges and their packets | None. No packet takes part in a recovery |

One demand has changed. A fenced node used to answer nothing at all. A node of the old ledger may still repeat an old outcome, under the old
ledger ID, and clients that know the new ID reject it.

These scripts guard the other ways in which the override could go wrong:

| What went wrong with the override | The script |
|---|---|
| The lost holder's power returned before its links | `lost_holder_that_restarts_serves_nothing`, `survivor_on_an_empty_directory_does_not_rejoin_the_old_ledger` |
| It was refused although the surviving site was level | `recovery_is_not_refused_when_the_surviving_site_was_evicted`, and `..._was_in_its_hold_down` |
| A survivor had its volume back afterwards | `survivors_volume_from_before_the_recovery_does_not_start`, `sealed_volume_that_the_plan_was_not_made_from_is_not_converted` |
| The command died, and the named machines served | `holder_that_returns_before_the_plan_is_stored_loses_nothing`, and the two `site_and_witness_that_wake_...` scripts |
| Commits were left on two disks | `recovery_that_would_leave_two_copies_needs_an_empty_machine` |
| A change of machines was given up | `replacement_that_only_lost_machines_knew_of_is_made_again` |
| A read lacked a credit after a loss | `read_after_a_lossy_recovery_shows_every_credit_that_it_has_acknowledged` |
| A machine was "already declared lost" | `machine_can_be_named_as_lost_in_two_recoveries` |
