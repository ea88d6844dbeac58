# 1180: A second reading of the changed tests, the promises and the limits

A model that wrote none of the changes read everything between `aa855f65` and `7e77b632` that changed or removed a test, and the changes to the README and to
`docs/promises.md`, `failures.md`, `security.md` and `payments.md`. A finding comes from reading unless it says that something was run.

- Most changed tests are as strict, or follow a promise that has changed. Four were weaker and are restored. Five kinds are still weaker, and the worst is that **four planted bugs escape their scripts.**
- The main finding: **20 scripts still passed, but no longer reached the loss that they are about.**
- Every argument that a limit cannot be removed holds for its core. Three have a narrowing left to try, and a copied witness can now do more harm.

## 1. The changed tests

### Weaker, and restored

| Test | What had happened | Now |
|---|---|---|
| 20 scripts about a recovery without a lone site, such as `recovery_does_not_pay_a_transfer_that_the_lost_site_declined` and `recovery_that_loses_the_switch_makes_it_again` | A recovery now reads the witness's entries, so it lost nothing, and they passed without meeting their defence. We found them by comparing each script's coverage before and after that change, for 90 scripts about recoveries | They give the witness no room. Each passes 6 seeds, also with production's roles, and its recovery risks or loses commits again. Those that lose the switch also require the loss |
| `meridian upgrade` is refused while a machine is down | No real ledger can reach that refusal, so its process test and the outside checker's rule were removed | `an_upgrade_is_refused_while_a_machine_is_down_or_does_not_know_the_rules`, on a fake ledger. It fails without the check |
| The plant `postponed_credit_is_declined` | Its text was no longer in the source, so no plant could be built | It applies, as do the other 171 and the 44 branches. The planted copy builds |
| A recovery that cuts some epochs before a surviving switch | It had been merged with the cut just before the switch | Both are scripts again |

### Weaker, and not restored

| Test | What is lost | What would restore it |
|---|---|---|
| The plants ([promises-1181](../bugs/promises-1181-four-plants-escape-their-scripts.md)) | We ran 23 of the 172 with their scripts, mostly those about grants and recoveries, and without random runs. Four escape in 20 of 20 seeds. The script of a fifth fails at seed 7 without any plant, on the wording of a right wait | Run those scripts without the wait for the witness, or drop a plant that can do no harm any more. Then run all plants |
| 23 scripts that lost `BareAtFirst` and now have wide quorums, such as `two_voters_have_bad_disks` | A commit now has four copies, so two bad disks leave two and not one. No script lets this release meet a commit with only three, although a ledger that is migrated from before rules 6 can have one | A script in which the imitated earlier release commits with bare majorities, and then loses two disks in the upgrade's stop |
| The 88 scripts with `FullWitness` | They test what they did, but no longer with the default settings. For those, only `handovers.rs` and the random runs put a witness with entries beside fallbacks and long grants | Run each with room too, and excuse its own expectations, as `scripts_for_bare_majorities_are_safe_with_wide_quorums` does |
| `frozen.rs`, for samples from before rules 4 | No new audit entry was allowed. Now one of any kind is, if it was asked for before the switch, or has no `asked_at` | List the late acts of each sample |
| Three regression tests that name a random seed, such as `a_cloned_witness_breaks_no_check_of_a_quorum` | There is a new kind of random fault, so those seeds almost certainly give other runs | A script for each |

### As strict, or rightly different

| Test | Verdict | Why |
|---|---|---|
| The 30 scripts with `Unwitnessed`, and 10 more with `BareMajorities` | Rightly different | They test a defence behind a newer rule. Each also runs with that rule, for safety only, and with one seed |
| Payments' scripts without `FirstRules` | Stricter | They ran under rules 3, and now run under the rules that serve. Three about an earlier release's holds keep those |
| Scripts in which a lone site served by contact with the other, or its death meant a wait | Rightly different | It now needs the witness, and the other site takes over. They assert the new refusal or service |
| Expected failures that became scripts | Stricter | The three waits after a freeze pass only on bare metal. On other hosts a script demands the wait, and then its end by a vouch |
| `evicted_site_is_slow` | As strict | Its 50 ms became 40 ms after the lookup of the ID. A write of the slow site takes 60 ms, so a wait for one still fails it |
| The invariant of durability | Stricter | A lone site's answer must also be at the witness |
| The invariants of quorums and of the witness's gate | Rightly different | An heir counts its own site's voters, as the product reports them. Entries that a holder sends need only the grant, and bare positions are checked as before |
| A handover is recorded as a healed and a new cut, for P5 | Rightly different | Both sites may answer in one cut, in turn. A call that spans the handover escapes this check, but not the comparison of the logs |
| Random runs that begin with rules 1 | Rightly different | They are upgraded before the faults begin, so their old log is short. Recorded runs of the released rules test the replay |
| Scripts without the second's wait for followers, and confirmations that go only to their own ledger | As strict | That wait would hide a missing one. No check or limit changed |
| The removed tests of serving under old rules: `not_enabled`, a second account without a list, a revocation's count, a loss that is reported after the upgrade, and no uploads | Rightly different | No ledger serves under those rules. Their replay is still tested |
| The Go checker | Rightly different | It forbids `not_enabled` from the new program, excuses a shared ID for a shorter time, and checks the pause after a loss. Its lossy disasters first fill the witness, and a lossless one is new |
| The drill `upgrade` | Rightly different | The switch is part of the stop, so its 50 ms are gone. The pace is demanded for longer |
| The drill `recover` | As strict | `transfers_repaired` is now a copy of `transfers_lost`, so the test's comparison is idle. The drill itself fails if they differ |
| Process tests with `start_unprotected_lab` | As strict | They still lose transfers, and `lone_site.rs` has the default |
| `TestDir::succeed` confirms blocks | As strict | A pause would otherwise make a refusal pass for the wrong reason. `restrictions.rs` tests the pause |
| `testing/layers.rs` | Stricter | It covers three crates. Only a unit test may now use what its crate exports |
| `csv.rs` | Stricter | One row moved from those that are taken to those that are refused, and the expected failure is an ordinary case |
| The clients' tests, and the API's | As strict | They use another reason than `not_enabled`, and name the ledger only where a request may lift a restriction |

## 2. The promises

| Change | Kind | Where the manual says so |
|---|---|---|
| A lone site waits whenever it lacks the witness. Contact with the other site is no substitute | New wait | Failures, two faults |
| During a cut, a restarted witness must hear the site without the grant | New wait | The same |
| After a full stop only feeds are served for a second, and until a standby has reported | New wait | Failures, fault A |
| A proved loss stops the ledger until a recovery. The placement key or the standby's key can fake one | New wait | Promises, and security |
| After a loss nobody pays until the blocks are confirmed, while holds' times run | New wait | Promises, disaster recovery |
| Holds and deadlines wait for a synchronized clock | New wait | Failures, one fault |
| A restriction's answer waits up to 2 s for a standby | New wait | The standby's page |
| A request that may lift a restriction must name its ledger | Narrower | It was missing from the promises, and is added |
| P7: an emptied node has the state and the log before it votes, but perhaps not the old records | Narrower words, same behaviour | P7, and the known issues |
| An account with an open hold cannot be closed | The same | Promises, admin operations |
| The accuracy of times has four stated exceptions | The same | Promises, the settlement time |
| On bare metal or with a generation counter, a process that is restored from its own checkpoint is not noticed by its lost time | **Narrower, in exchange for three waits** | Fault E. Its summary and the README left it out, and now have it |

No sentence read like a diary. These were false or incomplete, and are corrected:

| It said | But |
|---|---|
| Only a recovery or a restore changes the ledger ID, and pauses payments | A promotion does too |
| A lone site's transfers are at the witness, and its loss loses nothing | Not if the witness is full, or has just lost its disk |
| Fault A loses a transfer only if no follower has seen it | The ledger also resumes if the follower's cursor comes late |
| No other cursor can stop the ledger | One that is forged with the placement key can |
| The cluster waits only for absent nodes or the witness | It also waits for a standby |
| An eviction leaves new transfers in one site | They are at the witness too |

The README's lists of losses and wrong answers now match the expected failures and the open files in `journal/bugs/`.

## 3. The limits that no fix can remove

Each named test exists, and all but those of the last row are expected failures.

| Limit | Does the argument hold? | Bound, and where it is stated | Test |
|---|---|---|---|
| Every disk goes back | Yes, for what no survivor saw. The witness's entries do not help, since its disk goes back too. **Left to try:** a follower that is later than the one second is a choice and no impossibility. After a full stop, the ledger could wait for a member that is named in advance, as for a standby. And one machine of a standby that is behind can end the wait ([replication-1161](../bugs/replication-1161-a-standby-machine-that-is-behind-ends-the-wait.md)) | About 20 ms of a live follower, or the standby's last round. Fault A | `a_ledger_whose_every_disk_has_gone_back_does_not_resume_without_a_transfer`, now named there |
| A site that was given up serves, two recoveries are made, or clients pay there | Yes, if the old site reaches nobody who knows. **Left to try:** a standby that hears of the new ledger only stops reporting. It could pass the news on, and so stop an old site that it still reaches | None, until the old site meets the new ledger. Fault B, which now says that a standby does not stop it | `two_runs_that_reach_no_machine_in_common_cannot_learn_of_each_other`, `test_a_client_pays_nothing_into_an_obsolete_site_while_the_new_ledger_is_silent` |
| `--keep-unanswered` pays a decline | Yes. The witness's entries are destroyed with it. **Left to try:** a standby knows all but the last second, but `recover` cannot read it, so the operator must promote it instead | The requests in doubt of silent senders. Fault C lacked this, and now has it | `a_recovery_pays_no_declined_transfer_although_its_sender_does_not_answer` |
| Two reverted machines, or one beside an old disk | Yes. A quorum that outlasts a site shares only that site's machines with the last commit, so a wider one only raises the count. A cursor or a standby can show the loss afterwards | A revert of under a second. Fault E | `two_reverted_machines_are_all_that_two_quorums_share`, `reverted_machine_and_an_old_disk_are_all_that_two_quorums_share` |
| A cloned or reverted witness | Yes, but **the harm has grown.** A grant was never moved, so a copy had to be from before it. Now a copy from any moment of the grant can hand it over. One that is reverted as the holder is destroyed can do so without the last entries, if the heir has not heard of its later answers | The same. Fault E now names both | `witness_is_cloned_with_its_memory_during_a_cut`. The handover by a copy has **no test**, and was not reproduced |
| Two locations share a wrong time source | Yes. A standby's clock would be a fourth location's, but nothing may depend on having one | That source's error. Promises, the settlement time | `both_sites_that_start_with_the_same_fast_time_do_not_take_the_time_along` |
| All timers stop, all clocks take a small step, or a wrong site hears only slow reports | Yes. The readings equal those of right clocks | The pause, 2 s, or the round trip. The same place | The four in that table |
| A bit flips after the last check | Yes, on one machine. Asking two replicas would catch a wrong balance at the cost of a hop, but no flip in the encoder | One answer or transfer. Fault D | `node_whose_wrong_balance_fits_its_check_value_does_not_report_it` |
| A hold prevents closing, or causes `overflow` | Yes. P10 forbids declining its post | Until the hold ends or is voided. Promises, admin operations and the answers | `an_empty_account_can_be_closed_although_anothers_hold_will_credit_it`, now named there, and `a_credit_that_fits_settles_although_anothers_hold_will_credit_the_account` |
| A freeze causes a wait, on a host that may revert | Yes. The process sees the same in both cases | Until a vouch. Failures, two faults | `vouch_ends_the_wait_for_a_site_that_died_while_the_witness_was_frozen` and `site_is_frozen_while_the_witness_is_dead`, which demand the wait |

### The tests of the fixes

We checked that each exists and what it is about, and did not run it without its fix.

| Fixed | Test |
|---|---|
| A lone site is destroyed | `the_other_site_takes_over_from_a_destroyed_holder_and_has_every_transfer`, `holder_is_destroyed_after_a_long_cut` |
| Slowness leaves it alone | `a_site_that_a_slow_link_has_left_alone_is_destroyed_and_nothing_is_lost`, `site_that_slowness_has_left_alone_is_destroyed` |
| Every disk goes back | `a_followers_cursor_stops_a_ledger_whose_disks_have_gone_back_until_a_recovery`, `a_standby_stops_a_ledger_whose_disks_have_gone_back_before_it_answers_anybody` |
| A restore lifts a block | `a_block_that_a_restore_has_lost_lets_no_money_out` |
| An old unblock lifts a newer block | `a_program_that_repeats_a_lost_unblock_lifts_no_newer_block_or_suspension` |
| A comma in an account | `a_row_that_could_be_read_in_two_ways_is_refused` |
| Machines start before their clocks are synchronized | `machines_that_all_boot_with_one_wrong_time_expire_no_hold_and_decide_no_deadline`, `holds_and_deadlines_wait_for_a_synchronized_clock_and_plain_transfers_do_not` |
| A lone site goes back | `a_lone_site_whose_disks_go_back_does_not_spend_money_twice`, `lone_site_goes_back_beside_a_witness_that_has_missed_everything` |
| A recovery or a restore hides a loss | The follower's test above, and `a_restore_announces_the_loss_that_a_cursor_has_proved`. Without a cursor or a standby it is **still open**, with two expected failures |
| A loss stays hidden on an added machine, in a moved replica, or in a log with a gap | **None** for these cases. A cursor or a standby would show the loss first, and without them the expected failures in `lost_commits.rs` remain |
| A reverted or suspended leader settles a late payment | `reverted_leader_settles_no_late_payment`, `site_that_was_suspended_with_its_clocks_posts_no_expired_hold` |
| A bit flips in the API, or in a cut-off | `a_flipped_amount_time_or_cursor_is_not_believed`, `a_flipped_request_or_answer_in_json_is_not_believed`, `a_cutoff_in_which_a_bit_has_flipped_is_not_shown` |
| Faults of old rules | `calls_that_arrive_before_the_switch_are_decided_after_it`, `two_voters_go_back_beside_a_witness_that_was_cut_off_and_then_froze`, `one_machine_of_a_ledger_that_began_with_the_first_rules_is_reverted`, `ledger_of_an_earlier_release_ends_no_hold_early`, `funding_that_the_earlier_release_left_in_the_log_gets_no_conflict` |
| A gap in the old history that no peer can fill | `a_backup_fills_a_gap_that_no_peer_can_unless_it_is_too_old_or_of_another_history`, in the store. The command `meridian backup fill` has **none** |
| Three waits after a freeze | `site_dies_while_the_witness_is_frozen`, `three_voters_freeze_while_a_learner_is_dead`, `only_site_and_the_witness_freeze_in_turn`, `with_a_generation_counter_a_freeze_needs_no_vouch` |
