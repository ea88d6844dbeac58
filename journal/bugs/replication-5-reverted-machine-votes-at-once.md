# replication-5: A virtual machine that was reverted with its memory voted at once, on its old disk

**Status:** Fixed from rules 6 for one copied machine, by [wide quorums](../decisions/530-wide-quorums.md), which has the tests and the cost. [What is left](replication-531-what-a-copy-can-still-do.md) takes two machines, or concerns only a time.
The arguments below that nothing more can be done assumed that any three voters must serve.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
a1, a2 and b1 had a transfer. a1 and b1 froze, a2 was reverted, and b2 was elected without the transfer.

## Cause
No process starts, so restart recovery does not run. Peers even accepted an incarnation that they had seen replaced.

## Fix
- Each heartbeat says which of the sender's heartbeats the receiver has answered. A process that does not remember that one has gone back, and exits with
  status 1 before it echoes anything. The witness begins again in place. Comparing the echo with the process's own clock would not do, because that sign
  disappears once the clock has caught up.
- A process from before the last start has been outbid: see membership-5.
- Our first argument that the rest could not be fixed was wrong in two places. A peer that is cut off from the node still hears from others that it is answering, so
  each node now passes on what the others have had from the receiver. And if only the witness can tell, the node still does not exit, but says so in its heartbeats, and
  nobody counts the witness beside it.
- Passing the news on once was not enough. A node that has lost contact with another now relays all that it knows of that one's answers, to everybody. Whatever has
  passed through the witness carries its incarnation. Such news stops no data node, cannot displace other news, and counts only against that witness.
- The news was lost when the nodes that had it restarted. A data node now stores it with its own state, every second and whenever a peer falls silent, which a machine does before
  it is reverted. It stores nothing on the witness's word, and the witness stores nothing, so a lie still ends with that witness's process. Stored news is about one incarnation, and is
  dropped with it, and with a machine that is replaced. The logs could not serve instead: they do not say who acknowledged an entry, and `PeerCommits` is only first-hand.
  A crash still loses the last second's news, which matters only if the snapshot is as recent as that.
- Only heartbeats carried the news, so while they were lost, a candidate that had it could still be elected with the reverted node's vote. A request for a vote and a granted vote now
  remind their receiver of its answers, and a pre-vote tells the candidate of the other voters'. A node that disputes the witness raises `claims_learnt`, so its vote counts only
  after the heartbeat that says so. The node judges itself, as it does for a heartbeat. We did not build the reverse, in which a vote names its sender's progress and the candidate
  compares that with its news: an honest voter goes on answering after it has voted, so over a slow link its every vote would look out of date.

**What cannot be fixed.** Take two histories, in both of which b2 and the witness are cut off from a1, a2 and b1 at the time T.

1. a1, a2 and b1 freeze at T. Later a2 wakes and reaches b2 and the witness.
2. A snapshot of a2 is taken at T. a1, a2 and b1 commit a transfer, and freeze. Later a2 is reverted and reaches b2 and the witness.

a2, b2 and the witness have the same memory and disks in both, and receive the same packets from then on. In the first they are a sound quorum. No clock helps: a
machine that was suspended and one that was reverted read the same, and see their wall clocks corrected by the same step. Treating every pause as a restart would make
them wait in both, and a pause has no least length. A hypervisor's generation ID would differ, where there is one. We could test none.

**News that arrives after the election** is the same case, since a1 itself has the news and may wake at any time. In `reverted_voter_votes_before_the_news_of_its_answers_arrives`, b3 brings it:

1. a1, a2, b1 and b3 are cut off at T. a2 freezes, and the other three die. Later a2 wakes and reaches b2 and the witness.
2. A snapshot of a2 is taken at T, and the same four are cut off. They commit a transfer, and a1 and b1 freeze. a2 is reverted and reaches b2 and the witness. b3 is back a second later.

For that second, a2, b2 and the witness cannot tell the two apart. We built three things against it.

| Attempt | Result |
|---|---|
| Votes carry the news, as above | Kept, for the case that it does close. The script still fails in 24 of 24 seeds, because no voter has the news |
| A candidate that needs the witness waits until it reaches four of the six replicas | The script passes, but no site can take over: `site_a_dies` and `link_is_cut` are stuck in 6 of 6 seeds |
| Such a candidate waits for both learners, unless a site holds the grant | The script passes, and so do the three failovers that we ran. But with the learners in contact and the news only at a1 and b1, the transfer is lost in 6 of 6 seeds. Waiting for those two would undo `one_machine_dies_in_each_site`. It would turn three dead machines into an outage and leave the loss, so it was dropped |

## Tests
`voter_is_reverted_to_a_snapshot_from_before_its_last_start`, `voter_is_reverted_to_a_snapshot_of_the_same_process` and
`witness_is_reverted_to_a_snapshot_from_before_the_grant` each failed in 8 of 8 seeds without their rule. The first is the original reproduction, with a true copy
of the machine as its snapshot.
`reverted_voter_meets_only_peers_that_have_heard_of_its_answers` and `only_the_witness_knows_that_a_voter_was_reverted` each lost a commit in 3 of 3 seeds without
their rule. `reverted_voter_meets_only_peers_that_it_never_answered_since` is the second history, and is expected to fail.
`reverted_voter_was_heard_of_only_by_a_node_that_cannot_reach_it`, `reverted_voter_was_heard_of_only_by_a_witness_that_cannot_reach_it` and
`news_of_a_reverted_voters_answers_is_passed_on_three_times` each lost a commit in 4 of 4 seeds without `Rule::RelayAnswers`, and pass 18 of 18 with it.
`the_witness_cannot_stop_a_node_by_relaying_false_answers` covers a false witness, and stopped a data node without the mark.
`reverted_voter_was_heard_of_only_by_a_node_that_has_restarted` and `reverted_voter_was_heard_only_by_a_node_that_was_killed_before_the_revert` each lost a commit in 24 of 24 seeds
without `Rule::StoreAnswers`. The first needs the write at a silence, and the second the one at intervals. `stored_answer_to_a_replaced_machine_stops_nobody` covers a replacement.
`election_overtakes_the_heartbeats_that_would_stop_a_reverted_voter` and `election_overtakes_the_witnesss_news_of_a_reverted_voter` each lost a commit in 24 of 24 seeds without
`Rule::RemindInElections`, and pass 60 of 60 with it. The second at first gave the news 25 ms to reach the witness, and failed in 2 of 24 seeds. In the one that we traced, it arrived between the witness's
pre-vote and its vote. That is news that comes too late, and a further round would only move the moment. `the_witness_cannot_stop_a_node_with_false_reminders` covers a false witness.
The votes now save `reverted_voter_was_heard_of_only_by_a_witness_that_cannot_reach_it` even without `Rule::RelayAnswers`, so
`witnesss_news_of_a_reverted_voter_needs_no_election` checks that path in its place.
No real virtual machine was tried.

## Cost
A heartbeat has about 30 more bytes for each node, and up to twice as much again for each node that its sender does not reach, up to four. By calculation, that is at most
6 KB with 24 machines. The peers' protocol is 13. Speed was not measured.
The node's stored state has a new field, which every write copies to `log/node-state`. By calculation it has about 35 bytes for each peer, and 25 more for each pair of a silent peer and
another node: 7 KB if a site of 12 machines is down. An idle data node now writes to its log once a second, and each data node writes once more when a peer falls silent.
Every packet has one more byte. By calculation, a vote or a request has about 200 more with seven nodes, and a granted pre-vote 1 KB, or 4 KB with 24 machines.

## Review
By reading, ordinary restarts, replacements and empty disks cannot make a node believe that it was reverted, and the witness's word stops no data node. In the
simulator, a reverted node could stop its healthy peers: see membership-6.
After answers came to be passed on, `the_witness_cannot_stop_a_node_by_calling_it_a_clone_or_reverted` had a false witness report answers that no node had given. No
node stopped, and the ledger served. The script for the second history now cuts off a1 and b1 too, which makes it the history described above. It needs those three to
be a quorum of every partition, as they are with the roles of production.
That script's earlier form, in which only a2 is cut off and a1 and b1 freeze at once, had been dropped, and the script that passes waits 60 ms first. The earlier form still loses
the commit in 12 of 12 runs, so it is back as `reverted_voters_peers_freeze_before_they_tell_of_its_answers`, and is expected to fail.
By reading, no relayed answer loses the witness's mark, and none from a replaced machine or an earlier process stops an honest node. That review found two gaps, the news that a restart loses and the news that
arrives after an election. Running a reverted leader found replication-18.

A second model read the stored news and the reminders, and found two bugs that the storing had brought: [replication-37](replication-37-an-idle-nodes-log-keeps-growing.md) and
[replication-38](replication-38-a-lost-replacement-makes-a-node-look-reverted.md). By reading, a recovery drops the stored news, a replacement cannot start on its predecessor's disk, a reminder is always about the
incarnation that its packet is addressed to, and the witness's reminders keep their mark. A write of the node's own state does not end an admitted loss, which takes a new entry. The stored state has no size limit that 24 machines approach.

That model also broke the code in the following ways, before the fix for replication-38. That fix now also covers the first four, within its 64 incarnations.

| What was removed | What failed |
|---|---|
| Dropping the stored answers to a machine when it is replaced | `stored_answer_to_a_replaced_machine_stops_nobody`, in 7 of 12 seeds |
| Dropping those in memory | The same, in 12 of 12 |
| The receiver's check of the sender's topology version | The same, in 12 of 12 |
| Dropping them at a start with a later cluster file | Not that script. `a_stored_answer_to_a_machine_that_the_cluster_file_replaces_stops_nobody` was added, and failed |
| Dropping the stored answers of an earlier incarnation | 10 of 24 random seeds, and the added `a_stored_answer_of_an_earlier_process_does_not_stop_the_next` |
| The mark on the witness's reminders | `the_witness_cannot_stop_a_node_with_false_reminders` |
| Raising `claims_learnt` at a dispute, or the other voters' answers in a pre-vote | `election_overtakes_the_witnesss_news_of_a_reverted_voter`, in 12 of 12 each |
| `Rule::RelayAnswers`, or the answers in a heartbeat | `witnesss_news_of_a_reverted_voter_needs_no_election`, in 12 of 12 each |
| Ignoring the witness's ledger messages | `witness_can_send_neither_an_epoch_nor_a_command`, in 8 of 8 |
| Keeping the witness's word off the disk | Nothing in the scenarios of a false witness or in 24 random seeds. The mark would be stored with it |

So the replaced script is as strict about the heartbeats as the earlier ones were, and those still run. The writes at intervals have made one other test weaker:
`site_with_very_slow_disks_votes_again_only_once_they_are_repaired` now passes 12 of 12 seeds without the probe of a very slow disk, because those writes do the same for a data node that has a peer.

A third model has deleted that probe. Nothing uses the speed of the witness's disk, and a data node without a peer writes again as soon as it has one.
The script is unchanged, and now fails in 9 of 12 seeds with `--without store_answers`, where it passed all 8 that were tried while the probe was there.

A later reviewing model found that `reverted_voter_was_heard_of_only_by_a_node_that_cannot_reach_it` left the known issues with one more check and no other change. The plant `answers_are_not_passed_on` names another script, and a milder harm:
its script now catches late news in 20 of 20 runs, where the old one was to catch a lost transfer. The old script remains. The three other plants that were rewritten or retargeted have the same bugs as before, and their scripts
catch them with a lost entry: `census_leaves_one_voter_out` and `claims_of_data_nodes_are_not_passed_on` in 20 of 20 runs, and `packets_for_an_earlier_boot_count` in 15. No plant was removed.
The earlier tests in the scenarios' `false_witness.rs` changed only for the entries' hashes. The false witness is given the true hash, so they are as strict as before.

## A larger quorum
We tried three of the four data voters. A reverted voter still loses a transfer when its site takes over: see [decision 341](../decisions/341-a-larger-quorum-does-not-stop-a-clone.md).
