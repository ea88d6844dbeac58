# 106 The simulator checks the epoch commit against reference executors

**Status:** Current. It extends [30](30-deterministic-simulation-of-real-nodes.md) to the commit in epochs.

- One executor for each partition runs the committed logs, with no network between them. Every replica, archive, checkpoint and answer is compared with them.
- Its first soaks found six bugs. Each stopped service or wasted work, and none gave a wrong answer.
- Scripts corrupt a balance or a message in one node's memory, and require that node alone to halt.

## The problem

The simulator used to apply each log to its own copy of the partition. That no longer works, because a partition's result now depends on
the other partitions' messages in the same epoch. Its checks of claims, reservations and ReadIndex also described code that is gone.

## The options

We argued these, and built only the last.

| Option | What it misses or costs |
|---|---|
| Compare the replicas only with each other | A bug that all of them share, such as executing an epoch that some log has not committed |
| Replay each log alone, from its receipts | Clients are answered before the receipt is logged, so there is nothing to compare an answer with. It also trusts the receipts |
| Run a naive ledger over the merged logs | It gives no bytes to compare with an archive or a checkpoint. The ledger's own tests make that comparison, and the `checker` crate judges the answers |
| **Run real executors that pass messages directly** | It shares the executor's bugs, but nothing of the node, the exchange or the log |

A reference executor is given an entry only once it has finished all earlier epochs. It therefore computes every receipt before it sees the
logged one, and a wrong receipt fails the run. It keeps an image of every epoch.

## What is checked

| When | What must hold |
|---|---|
| An entry commits | Its epoch is above the last, and its receipts continue without a gap. It has commands only within the bound on unstable epochs |
| A node has run | Each of its replicas has the reference's digest, and takes no epoch as stable that is not |
| A transfer or an opening is answered | The reference has that outcome, and its epoch is durable in **every** log (P1) |
| A balance is read, or a lookup finds nothing | A barrier of that gateway has committed since the call |
| Records, a checkpoint, a backup cut or a verification image leave a replica | They equal the reference's, and every log has committed the receipt of their epoch |
| A node halts | Its memory has been corrupted on purpose |
| A run ends | Retries of stored outcomes log no transfer, and the logs stop growing |

Three in ten random runs have six machines in each site, so that votes cross the network. `--machines 3` or `--machines 6` selects one size.

To see the checks fail, we removed the barrier, the wait for stability, the bound on unstable epochs and the comparison of digests, one at a
time. Every run that we tried then failed: six random seeds for each of the first two, and three seeds of a script for each of the others.

## The bugs that it found

The seeds are those of the build that first showed each bug. Each of the scripts named here fails without its fix.

1. **Checkpoints kept an idle cluster busy** (seeds 19 and 28). A checkpoint needs a few epochs in every log to become stable. Those entries
   counted towards every other replica's next checkpoint, so with a threshold of 3,000 bytes or less the logs never stopped. Entries without
   commands now count only once a command follows, or once there are 64 KiB of them. The script is `checkpoints_do_not_keep_an_idle_cluster_busy`.
   We rejected checkpoints that start no epoch, because a ledger that falls idle after a large import would then get none.
2. **Receipts never caught up** (seed 25). An entry with room for one receipt also needs one. The leader had reached the bound on unstable epochs,
   logged 15,777 epochs in the run, and stayed at the bound. An entry now always has room for two. The script is
   `receipts_catch_up_although_entries_have_little_room`.
3. **Leaders raced each other with receipts** (seed 654). Our guess that room for two was enough was wrong. Six leaders each started epochs for
   their own receipts, so each log skipped every second epoch, and two receipts an entry only broke even. The run passed 50,000 epochs. A leader
   now starts an epoch for receipts only once it has executed its last one. The script is `leaders_do_not_race_each_other_with_receipts`.
4. **A damaged entry stopped the ledger for ever** (seed 193). The leader could not read an old entry that all of site B lacked, and needed site B
   for its next commit. It asked for a checkpoint to replace the entry, but a checkpoint now waits for later commits. A leader whose commits have
   stopped now reads the entry again on each tick, and hands over to a replica that is caught up. The scripts are
   `leader_cannot_read_the_entries_that_its_next_commit_needs` and `no_replica_can_read_the_entries_for_a_while`. If no replica can ever
   read the entry, the ledger still waits.
5. **One failed handover stopped every log for a second.** A leader in the site without the grant takes no proposals. Its first handover
   failed, and it waited `stable_after` before the next. That used to delay only its own partition. Such a leader now tries again at once. Without
   the fix, `witness_gets_back_an_unheard_grant_before_the_voters_shrink` fails in 3 of 20 seeds.
6. **A checkpoint forgot the entries after it.** The count of bytes towards the next checkpoint was reset when the checkpoint became
   stable, which is several entries after it was taken, so the next checkpoint came late. The count now starts at the checkpoint's entry.
   We found this by reading, after seed 91 had left a log too long, and did not prove that it was that seed's cause. It has no script.

A seventh showed later (seed 1589 of that build). A leader logged no commands while its log was too far ahead of the stable epoch, but the receipts that end
that wait need further entries. With a bound of 4 and six or more partitions, stability always trailed by more than the bound, so the leaders logged
receipts for ever. We first meant to slow those entries down, which would have been a third guard on the same loop. The bound now counts from the last entry *with commands*, which
does not move while the leader waits. The simulator's check changed in the same way, and allows as many unstable entries with commands as before. The script is
`commands_are_logged_although_stability_always_trails_by_the_bound`.

## The first 100,000 seeds of each size

At `27c2a31`, 100,000 seeds with three machines a site and 100,000 with six had about 35 failures, from five causes. A few hundred seeds had shown none of them.

| Seeds | What happened | The fix |
|---|---|---|
| About 30, such as 1406 and 44444 | The run did not finish. The seed had drawn a slow catch-up rate and rare checkpoints, so each replica that moved replayed the whole log, which had grown during the move before it. The two-phase commit had passed with these settings, because its logs grew more slowly under a light load | A checkpoint is due before the log since the last one would take four seconds to send. We first changed the simulator so that it drew no such settings. That made the seeds pass too, and we took it back, because the test had been right about the old design |
| 6899 | **A wrong answer.** A feed cursor from a history that a recovery had given up got one more page before it was refused. Its partition had been asked again after the others had filled the page, took no postings, and so compared no checksum | The checksum is always compared |
| 66609, six machines | **A false statement.** A dry run said that nothing before a certain time could be lost, and something was. The leader's clock ran at 5%, so it called a replica caught up that lagged by seconds | A replica notes that it is up to date only if it also has the leader's last reported commit |
| 85141, six machines | A new cluster said `normal` while the witness had stored no position of one group. After a power loss its disk looked empty, so the group waited for an absent machine | The witness counts as caught up only once it has a position. This has no script, because scripts begin after the first commits |
| 57019 | The simulator reported a fork that was none. It took an entry on a half-converted disk for an entry of the old ledger with the same index and term | The checks ignore such a disk |

One of 96 seeds of `follower_that_takes_a_corrupt_verdict_halts` also failed, because the script had corrupted a message that the replica no longer needed.
It now corrupts only one that the replica still awaits.

Soaks of later builds had three more failures. Only the first was a fault of the product.

| Seed | What happened | The fix |
|---|---|---|
| 33619 | The power failed a few milliseconds after a change of voters. No replica had written the commit index yet, so each took the change for unfinished, and the group would not resume without an absent machine | The commit index is written at once after each step of such a change. This has no script |
| 49299 | A resumed recovery put a new machine in the place of a witness that it had converted already. The first one returned after a further recovery, so the machines that had been given up had a witness, and served | **The check is weaker.** No rule can stop a second machine with the witness's identity, so the simulator expects no fence in that case, and [the page on failures](../../docs/failures.md) now warns of it |
| 77864 | The simulator's last operator emptied a survivor that had been sealed again, although it had the only complete log of a partition. The cluster rightly waited | That operator now finishes the recovery. A reviewing model confirmed that the run demands as much as before |

## Corrupt memory

The scripts in `scripts/corruptions.rs` flip a bit in a balance, or reverse a verdict as it arrives, at a follower and at a leader. The node must
halt, no other node may, and a restart must cure it. A leader that hears no other replica's digest must log no receipt.

They do not cover two cases, in which the product gives no protection that we know of:

- A corrupt node may answer its own clients wrongly until it halts.
- Two replicas of a partition that take a message from the same corrupt sender confirm each other. The sum of the traffic then stops the admin
  partition, and the logged receipt cannot be taken back.

## The tests that changed

| Script | Change, and its reason |
|---|---|
| `credit_answered_by_a_lost_leader_is_read`, `..._is_spent`, `credit_is_answered_after_commits_have_stalled`, `cutoff_after_a_credit_answered_by_a_lost_leader` | No credit is answered before it is logged any more. The leader now answers, and dies before it has sent anything else and before the epoch is stable. The reads, the spending and the cut-off are as before |
| `deposed_leader_hears_the_commit_of_a_later_debit`, `..._of_a_debit_that_it_logged` | There are no commit messages. They now also read both accounts at the deposed leader |
| `statement_follows_a_debit_whose_commit_message_a_lost_leader_held` | Replaced by `statement_follows_a_debit_answered_by_a_lost_leader`, which also requires the statement to be answered |
| `chases_do_not_outrun_a_slow_channel` | Replaced by `rivals_for_an_id_are_answered_after_a_stall`. The 80 pairs wait for a stalled log, and every call must be answered |
| `channel_drains_into_a_leader_whose_backlog_is_full` | Replaced by `transfers_drain_through_a_leader_whose_backlog_is_full`. All 300 transfers must be decided |
| `channels_lag_while_leaders_are_deposed_without_knowing` | Now `partitions_lag_while_...`. It holds back one replica's appends, as well as the messages between two partitions |
| `new_calls_do_not_crowd_out_the_lookup_of_a_chased_claim` | Replaced by `new_calls_do_not_hold_up_a_transfer_that_is_logged`, with the same flood and the same demand |
| `account_is_emptied_and_closed_while_a_barrier_is_open` | Now `..._while_a_replica_lags`. The closing goes to a node that has not seen the account emptied, and must still succeed |
| `cutoff_outlives_the_site_that_began_it` | It kills the site once the cut-off's epoch has committed, as there is no cut-off period to begin |
| `checkpoint_arrives_after_the_log_has_passed_it` | It holds back only partition 0's appends. Holding all of them stalled partition 2, which now stops every transfer |
| `read_after_a_lossy_recovery_shows_every_credit_that_it_has_acknowledged` | Its setup asked for a logged reservation, and now asks for the debit's entry |
| `replica_whose_backlog_fills_for_moments_gets_its_role_back` | The script is unchanged. A full backlog is now also seen in heartbeats, because it no longer outlasts a node's iteration |
| `returning_site_catches_up_within_its_rate_limit` | Receipts and times have made the missed entries larger, and at the script's rate they can take more than its 8 s. The limit is now the time that those bytes take at that rate, plus 0.5 s |
| Those that use `expect_no_pause` | Stricter: a probe that loses its ID is no longer excused |
| Those that use `ask_until_answered` | It returns as soon as the change is made. Moves can now finish within the 30 ms that it slept, so five scripts missed them |

| Check of every run | Change, and its reason |
|---|---|
| The logs are short | **Weaker.** The entries after a log's last command are bounded by 64 KiB, and no longer count towards the other bound. That follows from the first bug's fix |
| A busy loop | An iteration that has executed something no longer counts as idle. A replay with `execute_weight` 1 has thousands of those |
| Backups | Every run now ends with a cut. Each cut must have a part in every partition, and its accounts are recomputed from the archive |
| Coverage | The counters of chases, late debits, waiting changes and half-done transfers in a cut are gone with their code |
