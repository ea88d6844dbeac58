# promises-2: A node that held commits which the others had lost waited silently

**Status:** Partly fixed. Some [narrow limits](#the-archives-are-asked) remain, with tests that are expected to fail. A commit that its node does not know of is kept since [the ledger waits for its learners](replication-111-the-ledger-resumed-without-its-learners.md), unless that node ran on another disk meanwhile.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
After [replication-1](replication-1-power-loss-without-one-machine.md) had lost a transfer, the machine that still had it returned. The status said `a1 to catch up` for ever.
An operator would in the end have emptied the only record of the transfer. That loss is fixed, but a quorum of old disks can still lead here while a learner is down.

## Cause
raft-rs answers an append below its commit index without comparing terms, and the leader ignores the rejections that follow.

## Fix
The first fix compared terms. The node still fetched a checkpoint over its log if the others had compacted theirs, and was not noticed if both histories had one term.
It also caused [replication-8](replication-8-the-wrong-nodes-withdraw.md). Old disks use the same terms again, so terms cannot identify a history.

Each term now has a [fingerprint](../../docs/design/replication.md#two-histories) of its leader's incarnation and of the terms before it. Checkpoints keep these, and heartbeats carry them.
Nodes of different histories ignore each other. One that sees the other history serve stores that, and withdraws from all its groups. Every node's status names it.
It stays up, because a node that had halted would show only as `down`. It also keeps the log of a replica that was moved to another machine while it was away.

A log with a gap before it is compared [by two stored fingerprints](storage-16-a-stranded-log-joins-another-history.md). A review then showed three limits:

- **A checkpoint keeps 8,000 terms,** and an older log was let in unchecked. No bounded record can check every old log, so such a log now counts as another history.
- **A leader that is reverted with its memory** writes both histories with one fingerprint. A status now has a hash of the last committed payload too. That failed once the entry had left the peers' memory.
  So a checkpoint now keeps *samples*: a 16-bit hash of each of the last 1,024 payloads, of the last 1,024 whose index is a multiple of 4, of 16, and so on. A status has the last committed one of each kind.
  A node's payloads carry the time, so any sample after the fork differs, but for one in 65,536. One is kept until the ledger has gone on for 255 times as many entries as were lost.
  We rejected a hash chain over all payloads. It needs the same common index, and one flipped bit would set a replica apart for good.
  Beyond that distance the bug is **still open,** because no bounded record can check every entry of an endless term. A log stores its last samples with its state, so they are compared if it is stranded or has moved away too. `recover` compares them as well, as [described below](#the-recoverys-comparison).
  Only the archives differ then. By reading, a state transfer refuses an archive whose confirmed records end differently, though it overwrites later ones, and a replica that follows the log halts at a receipt that differs, but neither names the node.
  We did not make that refusal withdraw it, because a damaged source causes the same refusal.
- **A commit that the node does not know of cannot be recognised.** If only a3 had stored the entry when the power failed, Raft must replace it. If all had, and then all but a3 went back, the seven disks are
  [the same](../../docs/failures.md#a-a-quorums-disks-go-back), as `a_lost_commit_can_leave_the_same_disks_as_an_entry_that_never_committed` shows.

**The running hashes of [replication-18](replication-18-a-reverted-leader-reuses-its-term.md) do not close the case beyond 255 times.** We looked at that again, and built nothing.

- A hash shows a fork only at an index that both logs have, after the fork. With one lost entry there is one such index, and the peers did not know which it would be when they compacted their logs.
  To answer for any index, a checkpoint would need some bits for every entry. More samples only raise the factor, and the header has about 4 KiB to spare.
- Refusing every log that cannot be checked would be safe. But a log's last entry may lack a sample once the peers are 1,024 entries ahead, so an operator would have to empty most nodes that need a state transfer.
- What is left is to ask the peers' archives, which are not bounded, for the outcomes of the node's last transfers before it takes a checkpoint. That is a new exchange between the stores, whose false alarms would withdraw healthy nodes. It is possible, but not small.

## Tests
In the scenarios of `lost_commits.rs`:
- `a_node_with_lost_commits_is_named_whether_its_log_is_longer_or_shorter_than_the_others` and `a_node_remembers_its_lost_commits_until_its_disk_is_emptied` failed without any comparison.
- `a_node_with_lost_commits_keeps_them_although_the_others_have_compacted_their_logs` and `a_node_with_lost_commits_is_named_although_both_histories_have_one_term` failed with the first fix.
- `a_node_with_lost_commits_keeps_the_logs_of_replicas_that_have_moved_away_meanwhile` failed with the fingerprints alone.
- `a_node_with_lost_commits_keeps_them_although_the_others_have_forgotten_their_term` and `a_node_with_lost_commits_is_named_although_the_leader_was_reverted_with_its_memory` failed before the first two limits were addressed.
  So did `a_lost_history_is_recognised_after_any_number_of_leaders`, on the recovery's comparison.
- `a_node_with_lost_commits_is_named_although_the_reverted_nodes_have_compacted_their_logs` and `a_node_keeps_its_lost_commits_although_the_reverted_nodes_have_long_gone_on` failed without the samples. We ran neither on real processes.
- `a_node_keeps_a_lost_commit_that_it_does_not_know_to_be_committed` and `a_node_with_few_lost_commits_is_named_although_the_reverted_nodes_have_long_gone_on` are expected to fail.

The first reproduction no longer reaches this state, because the ledger now waits for a1. We put earlier data directories back on six real processes instead, after one and two elections in the lost history.
Each time a3 alone was named, the ledger went on, and `verify` passed once a3 had been emptied.

## Cost
A checkpoint's header grows by about 15 bytes for each leader, up to 8,000, and so does the plan of a recovery for each copy. A replica's status has three more hashes, and a term's first entry one number.
The samples add up to 32 KiB to a checkpoint's header, 32 bytes to a status, and a hash of 64 bytes to each entry that is applied. A bit that flips in one replica's copy of a sampled entry can later look like another history.
A log that has moved away is deleted a little later. A node that has merely missed 8,000 leaders must be emptied by an operator, and `recover` refuses it as a survivor. Speed was not measured.

## Review
A second model found no false alarm, by reading or by running. The simulator now fails any run in which a replica sees two histories even for a moment, which no script or random run did.
By reading, the witness's word on histories is dropped before anything uses it. The review found [replication-10](replication-10-a-lost-history-raised-the-epoch.md) and
[replication-12](replication-12-each-entry-copied-the-list-of-terms.md).

A later review ran the case of an earlier disk again on real processes, with three and six machines a site, and a3 alone was named. In scenarios, a false hash of a payload made only that node withdraw, also as the leader
of a site alone, and the ledger went on. A false witness forced about four elections a second, so in about half an hour it could make an absent node's log too old. We did not run that to its end.

That review came before the samples. In the open case, the scenario's a3 also loses its log. The review found no small fix that is complete: once the peers have compacted the entry, only their archives record it. Refusing every log that ends before the peers' checkpoints
would stop each node that needs a state transfer. The argument about the same disks holds for recognising a commit. It does not rule out keeping a copy of every replaced entry, which we did not build.

A second model reviewed the samples, and saw no false alarm in the process tests of recovery, restore and old disks, or in a lab whose replicas moved under load. By reading, only committed entries are sampled, a sample that is
no longer kept matches any other, and the largest header is about 252 KiB of the 256 allowed. The test's bound on the terms was tightened to match, and `World::apply` takes the same checkpoints as before.
A sample that flips in memory is stored, and spreads with the checkpoint. It can then stop a restarted peer from rejoining until its holder is stopped, and the status speaks of two histories.

A third model ran the limits that had only been read. The samples were not compared for a log that had moved away or followed a gap, and in both cases a3 deleted the only copy of the lost commits. That is fixed:
the marks of such a log now have its last committed samples, and a peer that has committed as far compares them as it does a status's. Marks from before a recovery are excused as before.
`a_node_keeps_the_lost_commits_of_a_reverted_leader_although_their_replica_has_moved_away` and `the_lost_commits_of_a_reverted_leader_are_kept_although_they_follow_a_gap` failed with "a3 has lost its log" without it.
It adds 32 bytes to a group's state in each log write, and the formats are now 16 and 14. Speed was not measured.
By reading, a node that has already fetched a checkpoint of the other history compares its stranded log with that checkpoint by terms and by one running hash, and not by samples.

That model gave three more limits tests that were expected to fail. The recovery's has since been fixed, and no fix was tried for the other two:

- `a_node_that_has_lost_nothing_rejoins_although_the_others_have_forgotten_its_term` shows where a false witness's elections end. It drops the terms from the checkpoints, and does not run 8,000 elections.
- `a_healthy_node_rejoins_although_the_leaders_samples_are_corrupt` flips one bit of a sample. The status then asks an operator to choose between a1 and a3.

`a_node_with_lost_commits_is_named_although_the_leader_was_reverted_with_its_memory` left the known issues with its original case and one more. `a_node_keeps_a_lost_commit_that_it_does_not_know_to_be_committed` has the same steps as before, in a helper.

A testing model who did not write the fix for the marks read it, and looked for a false alarm on real processes. Two labs under load went through 91 rounds of moves, replacements and absences of up to half a minute, with 112 damaged
checkpoint files, 108 logs that followed a gap, and 76 kills of every process. No node withdrew or reported another history, the balances were right, and `meridian verify` passed. No machine was reverted with its memory.
The plant `samples_of_marks_are_not_compared` was caught. In 16 variants of the scenario with a gap, in which the other history was shorter, as long or longer, and had or had not restarted, a3 kept its log and was named.
By reading, a peer vouches for a stranded log once it has stored that far, but compares the samples only once it has committed that far. No variant lost a log in between.

## The recovery's comparison
`recover` knew a log's hashes only from its last commit on. It therefore took a shorter log of a reverted leader's lost history for an earlier part of a longer one, and gave its commits up.
The samples in a log's marks were not enough, because the longer log must answer for the index at which the shorter one ends. A log's summary now has all its samples through its last commit.
Two logs are compared at the lower of their commits, and so are the marks of a log that follows a gap. If they differ, the recovery is refused as for any two histories, and the runbook has the way out.

Only entries that both logs have committed are compared, and a sample that is no longer kept matches any other. So logs of one history never differ, unless a sample is corrupt. The limit of 255 times holds here too.
A log that follows a gap is not compared by samples if it has committed more than the kept log. The verdict then warns of missing entries, as before.

`a_recovery_notices_the_lost_commits_of_a_reverted_leader` left the known issues unchanged. It and `a_recovery_notices_the_lost_commits_of_a_reverted_leader_although_they_follow_a_gap` failed without the comparison.
`a_recovery_does_not_take_a_log_that_is_only_behind_for_another_history` guards against a false alarm. All three check the comparison alone. The simulator fails on any such refusal, and 85 scripts about recoveries and catch-ups
passed with two seeds each, as did 200 random seeds, which completed 55 recoveries.

Each copy adds up to 16,384 samples to a survivor's report and to the plan, which is about 150 KB as JSON, or 100 KB after a billion entries. That is calculated, and the time was not measured.
The plan is stored, so this is part of format 16. A corrupt sample can now refuse a recovery too, until an operator gives up the machines on one side.

A testing model who did not write the fix read it, and looked for false refusals on real processes. Recoveries followed a restore, an outage across checkpoints, a link cut, moves of replicas, a lost checkpoint and
earlier recoveries, each with dry runs for six sets of lost machines. None reported two histories, and the balances were right. A true case needs a machine that is reverted with its memory, and was not run.
The setup that moved into `strand_the_lost_commits_of_a_reverted_leader` has the same steps, and its test the same assertion.

The witness also receives the plan twice, and sends it back twice. With two partitions the plans had 77 to 217 KB. With 256 partitions and under 700 entries in each, one had 14 MB, of which 10 MB were samples, and every
survivor was converted. That cluster was too large for the test machine to serve, before the recovery or after it. We then filled that plan with the samples of a billion entries a partition. It had 136 MB, and the witness needed
4.4 s and 706 MB of memory to convert. At the 10 Mbit/s that we recommend for a witness, the four transfers would take seven minutes, or ten seconds with the default six partitions.

## Pins and check values
We had argued that the peers cannot know which index they will be asked about. They nearly do: see [decision 406](../decisions/406-pin-the-place-where-a-replica-was-last-heard.md).

| Limit | Now | Test |
|---|---|---|
| Few lost commits, long ago | Named, by the pinned samples | `a_node_with_few_lost_commits_is_named_although_the_reverted_nodes_have_long_gone_on` |
| A node has missed 8,000 leaders | It rejoins, by the pinned terms | `a_node_that_has_lost_nothing_rejoins_after_any_number_of_leaders`, and `a_node_with_lost_commits_is_named_after_any_number_of_leaders` |
| A bit flips in a sample | Each is held twice in memory, and is unknown if the two differ | `a_healthy_node_rejoins_although_the_leaders_samples_are_corrupt` |
| A bit flips in a payload | A payload that does not fit its running hash is compared with nothing | `a_payload_in_which_a_bit_has_flipped_gives_no_sample` |

None of these can be produced on real processes in a test's time.

**What is left** is a disk that returns after its node has run on another, since no pin marks its place. That can be any index, so only an unbounded record could answer for it.
`few_lost_commits_are_named_although_their_node_has_long_run_on_another_disk` and `a_node_that_has_lost_nothing_rejoins_although_the_others_have_forgotten_its_term` were expected to fail.
In the second the status now says *too old to compare*, and reports no loss.

**Why no bounded record can do.** Suppose that the peers keep at most b bits about their compacted entries, and that a returning disk may end at any of n > b of them, with one lost entry.
Of the 2^n histories that have one of two payloads at each index, two then leave the same record. Take the first index at which they differ. The disk that ends there in the one history is merely old in it, and has a lost commit in the other.
The peers must give it the same answer in both, so they either hide a loss or refuse an innocent disk. Only the archives are unbounded.

## The archives are asked
No new exchange was needed. A disk that old needs a state transfer, which already compared the archives. But it only failed, again and again, and its log told the operator to empty the disk.
If it outran the replay of the node's own log, it overwrote the lost records instead.

Now the fetch reports a contradiction, and once two sources have given one, the node withdraws and the loss is stored. [Decision 680](../decisions/680-two-archives-prove-a-loss.md) says why that raises no false alarm.

| Test | Shows |
|---|---|
| `a_node_is_named_if_only_its_archive_shows_the_lost_transfer` | The whole path and its way out, on real processes. The test writes the other history's records itself |
| `few_lost_commits_are_named_although_their_node_has_long_run_on_another_disk` | The withdrawal. A fetch compares the payloads that the two nodes have applied ([promises-841](promises-841-the-last-four-weakened-tests.md)) |
| `records_that_a_replay_may_yet_confirm_are_not_replaced`, `a_later_checkpoint_with_fewer_records_is_of_another_history` | The store's part |
| `one_source_whose_archive_differs_shows_no_loss` | No alarm for one bad source |

The cost is that a replica which holds records that a recovery gave up replays its own log before it fetches.

**What is left.** A lost entry that made no stable record shows nothing. That is a read, or a transfer of the node's last milliseconds.
A log whose replica has moved away meanwhile fetches nothing, so the proof above still holds for it: `few_lost_commits_are_kept_although_their_replica_has_moved_while_it_ran_on_another_disk` is expected to fail.
[An attempt](../experiments/lost-histories/README.md) to keep such logs set healthy nodes apart. The node's other partitions are still compared.
A disk whose term is forgotten is still *too old to compare*, which loses nothing.

## The replay comes first
A reviewing model found two holes by reading. Lost records were still replaced if the peer could not read those bytes, or if the replay was under way and the source's archive was a strict prefix of this one.
We then found two more. A fetch did not wait for records that a power loss had taken from the archive. And a replay's last batch never reached the disk if it ended in an epoch that the log does not make stable. For a short log, that batch can be everything.

One rule replaces the special cases: a fetch begins only once the replica has replayed its log, and the disk has confirmed every stable record of it. Confirmed records were already safe.
Each fetch now waits for that replay. We did not measure the time.

The tests are `a_node_is_named_if_only_the_replay_of_its_log_shows_the_lost_transfer`, on real processes with forged archives, and `a_fetch_does_not_overtake_the_records_of_the_replay`.
The first also passes with `4702c5b8`, whose replay won the race in our runs, so it guards the path and does not show the bug.
Two unit tests of the execution stage do: `a_fetch_waits_for_the_replay_and_follows_all_its_stable_records` and `a_fetch_waits_for_a_replay_that_is_under_way`.
The second stands for the case `is_under_way` of `records_that_a_replay_may_yet_confirm_are_not_replaced`, since that wait has moved from the store to the node. The store is now told to fetch only after the replay.
`a_node_is_named_if_only_its_archive_shows_the_lost_transfer` had relied on the last hole: its node's log now writes true records after the forged ones. So it forges the peers' archives instead.
A stranded log cannot be replayed, so only its marks are compared, like those of a replica that has moved: `few_lost_commits_are_kept_although_they_follow_a_gap_and_their_node_ran_on_another_disk` is expected to fail.

## A second try for moved and stranded logs
[`keep-unpinned-logs.patch`](../experiments/lost-histories/README.md) sets such a log apart only if the peers have neither its last sample nor a pin near it. Both expected failures then pass, and so do 200 random runs.
But by the proof above, an innocent old disk looks the same. It was set apart too, which stopped the moves until an operator emptied it. That breaks the promise that a node on an old disk needs nobody.
The loss that it would name takes a quorum that is reverted with its memory, a disk that is put back, and a move or a damaged checkpoint as well. So we did not keep it.

What is left to try is to compare the archive before a moved replica's files are deleted, or a stranded one's records replaced. Those records are unconfirmed, and after a recovery they may rightly differ. So the log must be replayed first, which neither replica can do today.

## Evidence from outside
A follower of a feed or a standby now stops the ledger as soon as its disks have gone back ([decision 1080](../decisions/1080-a-feed-cursor-proves-a-loss.md)). The cases above then need a loss that neither has seen, and we write no more special cases for them.
