# 117 A review of the tests that the epoch commit replaced

**Status:** A report on the changes from `7078005` (`voted-commit`) to `9ecd066`, by a reviewing model who wrote none of them.

- Most replacements are as strict as the tests that they replaced. We found ten weaker ones that could be restored, and restored them. None showed a bug in the product.
- The largest gap was one that nobody had flagged: no script ran with the placement of leaders that production now uses.
- Three limits stay weaker, because the product has changed. They are the length of an idle log, the time that one script allows for catching up, and the refusal to resume after a power loss.

## How we reviewed

Our rule is that a test may be replaced only by one that demands as much of what members and operators see. A program listed every test function and every
function in the simulator's scripts, in both versions. Of 853, 38 were deleted or renamed, 17 were moved, and 47 were changed in place. We read each beside
its replacement. We also read the changes to the simulator's checks and faults, the plants, the drills and both history checkers, because a test
can become weaker without any change to its own text. That is how the first two gaps below had arisen.

## Weaker, and now restored

| Test | How it had become weaker | What we did |
|---|---|---|
| All scripts | They ran with roles that rotate between partitions. That used to be production's placement, and no cluster starts with it any more | All but nine now run with both placements, and `--production-roles` selects the new one. Those nine need partitions with different leaders or voters |
| `credit_answered_by_a_lost_leader_is_read`, and four others with the same setup | The survivors learnt of the commit by themselves, and in 20 of 20 seeds one had executed the credit before the leader died | The setup requires that none has. The reads and the debit must now be answered too |
| The replication crate's limits on outages | They too ran only with rotating roles | A new scenario applies the same 350, 500 and 20 ms to eight faults, with all leaders on one machine |
| The plant `read_joins_a_round_that_has_begun`, and the rule `ReadQuorum` | A script had to show a stale answer for each. Their successors about barriers had no script, so a broken invariant was enough | Each has a script again, which shows a wrong answer in 19 and 20 of 20 seeds |
| `read_index_request_from_an_earlier_membership_arrives_late` | It was deleted, and nothing else read at a deposed leader that had moved away and back | It is back as `barrier_from_an_earlier_membership_is_acknowledged_late` |
| `claim_from_the_old_ledger_has_no_effect` | Any late progress report now satisfied its setup | It holds back the transfer itself, and is called `transfer_from_the_old_ledger_has_no_effect` |
| The simulated disk's reports of progress | It reported every 1,000 bytes in all runs, for the sake of a few scripts | It must report only at half of the node's bound. Other runs are as unreliable as before |
| The coverage of backups and cut-offs | The counters for a cut amid transfers were deleted, or replaced by one that every run reaches | Runs must again reach both in an epoch that has transfers. 1,000 seeds did so 209 and 129 times |
| `one_members_flood_of_scans_leaves_room_for_anothers` | It called the counter directly, and so no longer tested whose scans are counted | It sends statements to a replica again |
| The process test of `verify`, `p3_the_largest_amounts_are_exact`, and the test of the placement | They had lost the single forged balance, the third debit in the same step, and sites whose size is not a multiple of three | Each case is back |

`fuzz_the_frames` still asked for the old protocol's messages, and failed. It now asks for their successors.

Running the scripts with production's placement showed two wrong rows in [docs/failures.md](../../docs/failures.md). A site's third machine is now a learner in every
partition. The site can serve alone without it, so those rows now speak of a voter. Three scripts kill a2 in that placement, where they kill a3 in the other.

## Weaker, and not restored

**The logs are short.** The old bound covered a whole log. It now covers the log through its last command, and 64 KiB may follow. With the old
check put back, 2 of 1,000 random runs failed (seeds 755 and 838 of that build). In the cases that we measured, the logs were less than 1 KB too long, with a checkpoint due after
every 500 bytes. A checkpoint now needs later entries in every log, and each replica's checkpoint adds some, so we see no way to meet so small a bound.
In production a checkpoint is due after 40 MiB, and the old bound holds. No test showed that the 64 KiB is enforced, so we added the script
`log_without_commands_stays_short` and a plant. The script catches it in 20 of 20 seeds, and 200 random runs did not.

**`returning_site_catches_up_within_its_rate_limit`.** With the old limit of 8 s, 9 of 20 seeds fail.

| | Old commit | Epochs |
|---|---|---|
| The log that the site has missed, at 64 bytes of overhead for each entry | 25 to 31 KB | 45 to 58 KB |
| The time to send it at the script's rate | 3.9 to 4.8 s | 7 to 9 s |
| The limit | 8 s | That time, and 0.5 s |

The new limit is stricter about the rate, which is what the script is for. But it would have given any amount of time to a log that grew without need, and
it hides a real cost: when transfers come one at a time, each takes about 1.8 times as much log. We added a bound of 70,000 bytes on the log. We also bounded the bytes
of the first half second, because 60 of the larger entries allow a higher rate than before. The `rejoin` drill's limit at full load is unchanged.

**`power_fails_and_one_machine_stays_down`.** It required the partitions to refuse, and now requires them to serve. That is the purpose of
[112](../decisions/112-resume-after-a-power-loss-without-one-member.md), and it opens a third way to lose an acknowledged transfer, which
[docs/failures.md](../../docs/failures.md#the-fault-model) states. The new random fault avoids that case on purpose, and the older faults with bad disks are unchanged.
The refusal is still tested with two machines absent, with an old disk, and after a site has served alone. The recovery's process test and drill now lose more machines, and demand the same.

## As strict as before

| Old test or check | Why the replacement is enough |
|---|---|
| The ledger's 9 deleted scenarios of transfers, 7 of admin operations and 2 of verification | Each has a successor with the same outcomes, refusals and balances. Their assertions that something is still waiting described reservations. The successors about reads model the barrier in the test, so the node's rule rests on the simulator |
| The 7 scenarios of early acknowledgement | Their answers are asserted in `epochs.rs` and `transfers.rs`, with a power loss in place of a lost leader. The ageing of expected credits was not visible to members |
| The feed, proof and store scenarios | Only the way of making their data changed. The damaged posting is found by decoding, and the test of a foreign index only ever used its first decision |
| The checks of durability, reads and backups | They are stricter. An answer must be durable in every log, a lookup that finds nothing is checked too, and every cut must be complete |
| `quorums.rs` | It is stricter. A replica's own acknowledgements count only through its disk, and only in its term. Learnt commits are checked too |
| The check for a busy loop | An iteration is excused only if it has executed a step, and there are only as many steps as committed epochs allow |
| `has_the_usual_leaders` | It demands one particular leader for each partition. It takes that leader from the product, and the test of the placement and the new scenario state it independently. That every machine leads a group is no longer intended |
| `ask_until_answered` | It has the same number of tries. Returning early only lets the scripts' faults strike during the move |
| `checkpoint_arrives_after_the_log_has_passed_it`, `witness_crashes_before_its_vote_is_synced` | Only their setups changed. Their plants fail all 20 seeds, and break a promise in 15 and 8 |
| `recovery_is_refused_while_the_other_site_catches_up` | It now waits for the narrower state that is still refused, and its plant fails all 20 seeds. The scripts in `log_cuts.rs` check the states that are now recovered |
| The recovery's unit tests of commit dependencies | The tests of the cut replace them |
| `deposed_leader_hears_...` | They add reads at the deposed leader. We renamed them to `read_at_a_deposed_leader_after_...` |
| The scripts about chases, channels, barriers and a lost commit message | Their successors demand answers, where they demanded an empty queue. We made `new_calls_do_not_hold_up_a_transfer_that_is_logged` demand one too |
| `expect_no_pause` | It is stricter, because it excuses no probe |
| The batch tests, in Rust and Go | Ordered used to be the default, so `"ordered": true` tests the same thing. The new default has its own test |
| Both history checkers, the clients' tests and the drills' limits | Rules were added, and none was removed or loosened. The Rust checker compares a lookup's time under a promise of its own |
| The plant `expected_accounts_age_early`, and the deleted safety branches | Their code is gone. Random runs must still catch four fifths of the baseline, and 200 seeds caught 15 of 17 |

Four flagged changes concern tests that are new with the epochs, so they replace nothing. We found each sound. The check of times remembers a retired machine's
clock, because settlement times never go back. The naive ledger is told of the rule on unstable lookups, which the test works out from the logs. The bound of
2,000 bytes must exceed the distance between the disk's reports, as it does in production. The plants that log epochs for ever must be caught by their scripts.

## Three scripts that failed through faults of their own

We wrote these repairs, and [a second reader](#a-second-review-of-the-later-changes) has checked them.

| Script | The failure | The repair |
|---|---|---|
| Any that expects service at one gateway | The load took a probe's ID first, and the conflict counted as no service | The probe is replaced, within the same deadline |
| `logs_stop_growing_while_one_is_stalled`, in 4 of 60 seeds | The stalled log's own leader starts epochs until 64 are unstable, and the load alone did not always get it there within 5 s | The script sends it transfers. The check is unchanged, and both of its plants still fail 20 of 20 seeds |
| `replica_with_a_corrupt_dormant_balance_halts_at_its_next_checkpoint`, in 1 of 120 runs | 300 transfers did not always make a checkpoint due | It pays until another replica has taken two |

## What is left

- Afterwards, at `a433210`, all scripts passed with two seeds and both placements, and so did 3,000 random runs. We did not run the Go audit, the drills, or the check of the safety branches.
- Random runs now reach a recovery that is refused for catching up 3 times in 1,000, where they did 7 times. The first 1,000 seeds of that build never did, so the test
  of the rare paths would fail on a machine with five cores or fewer, which runs only those. That has since been repaired, as the next section says.
- The Go audit and the drills aim faults at a partition's leader. In a healthy cluster that is now always a1.

## A second review, of the later changes

Another reviewing model, who wrote none of them, read the changes to existing tests from `27c2a31` to `63972ac`. One had lost a limit, which is restored. One demands less than before, and rightly so.

| Change | Verdict |
|---|---|
| The invariant on unstable epochs counts from the last entry with commands | It allows as many unstable entries with commands as before. We raised the product's bound by one, and then removed it. The invariant or its script caught each in 6 of 6 seeds |
| `disks_of` leaves out half-converted disks | It is stricter, because its callers only look for disks that justify a commit |
| Only a verdict that the replica awaits is corrupted | It is as strict. A verdict that is ignored corrupts nothing, and the scripts still require that one is corrupted |
| `expect_served` replaces a probe that has lost its ID | It is as strict. The deadline is the same, and the history checker still rejects a conflict that has no rival |
| `logs_stop_growing_while_one_is_stalled` | It is as strict. Both of its plants fail 6 of 6 seeds, even now that a stalled log starts fewer epochs |
| `replica_with_a_corrupt_dormant_balance_halts_at_its_next_checkpoint` | **It had lost its limit.** If no checkpoint ever fell due, it paid for ever. It now fails after 600 transfers |
| The last operator, with `forget_lost_plan` and with a survivor that was sealed again | It does only what a real operator could do, and must still end with a ledger that serves. It forgets a plan only if no copy is left and that ledger never had a leader |
| The wait in `checkpoint_arrives_after_the_log_has_passed_it`, and the new setups of the scripts about a lost leader, a copying leader, a lossy recovery and a forked log | Only setups changed |
| The Go audit's rules on `overflow` and on the format of a time | Both are stricter. The rule for P5 still judges every cut, and the traffic has only gained requests. We read these, and did not run them |
| No fence is expected from a witness of which there is a second | **It demands less,** as explained below |

### Two machines with one witness's identity

In seed 49299, the operator gave a blank second machine the witness's identity, and a resumed recovery converted it. A later recovery took that machine to a
new ledger. The first one then came back, and the site that had been given up served with it.

The command cannot prevent this. A blank machine with the same certificate and `since` looks exactly like the witness with an emptied disk, which it must accept.
The runbook avoids it, because `machines replace --for-recovery` gives a new machine its own identity. So it is a case of the second way to lose a transfer in
[docs/failures.md](../../docs/failures.md#the-fault-model). But that page did not state this condition until the commit that changed the
check, so the promise became narrower too. The exception applied in none of 1,000 random runs, in which a lost witness returned 7 times. It does not excuse a wrong verdict.

### The product changes of decision 116

We found no fault in them. On real processes we recovered a ledger, replaced the witness and a3, recovered it again, and ran `verify` after each recovery. Versions such as
1799133832005003 came through JavaScript's and Python's JSON exactly, and stay below 2^53 until the year 2255. Neither the console nor the gRPC interface
uses them. We only read the paths of an interrupted recovery, which have their own tests on real processes.

### Scripts that failed in their own setup

We wrote these repairs and the limit of 600 above, so they need another reader. No check has changed.

| Script | The cause | The repair |
|---|---|---|
| `recovery_does_not_trust_a_lookup_in_an_archive_that_it_gave_up` | A lookup of 20 ms put the first transfer dozens of epochs into the forked log, and not at its start. Nobody had acknowledged it, and the verdict covered its rival, so the ID was rightly unused | The others wait until it is logged. The plant still fails 19 of 20 seeds |
| `recovery_gives_up_a_checkpoint_between_the_stable_epoch_and_the_cut` | Either the leader noticed the cut before the fork was long enough, or 100 transfers made no checkpoint due | The fork's transfers come twice as fast, and the script pays until there is a checkpoint |
| `removal_finishes_after_a_recovery_as_the_end_of_a_move_is_logged` | Another partition's move raised the topology's version | It requires that this move has not ended |
| `witness_keeps_an_unheard_grant_to_itself_until_it_is_admitted` | a2 happened to lead every partition, and admitted the witness | It waits until a1 leads |

We could not reproduce a reported failure in the setup of `checkpoint_arrives_after_the_log_has_passed_it`, in 400 seeds with production's placement.

The test of the rare paths now goes on while a path is missing, up to the 6,400 seeds that a machine with 32 cores runs anyway. We first had the operator run every
recovery that a dry run refuses. That took the refusal for catching up from 3 to 152 in 1,000 runs, but three other paths were still taken only 4 to 6 times, so we dropped it.
