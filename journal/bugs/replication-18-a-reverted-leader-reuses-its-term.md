# replication-18: A leader that is reverted with its memory logs other entries under the same term and index

**Status:** Fixed from rules 6 for one copied machine, by [wide quorums](../decisions/530-wide-quorums.md), which has the tests and the cost. [What is left](replication-531-what-a-copy-can-still-do.md) takes two machines, or concerns only a time.
The arguments below that nothing more can be done assumed that any three voters must serve.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In the simulator, a1 led, settled a transfer after a snapshot, and was reverted. It logged a new transfer before the first heartbeat arrived, noticed the revert, and exited. Once it had started
again, it took its own entry for the one that its peers had committed, and committed it. No link need be cut: it also happened when a1 exited 1.4 ms after it woke. In one seed of ten, a1 had
executed the wrong entry before it noticed anything. The simulator stops there, so what the clients then see was not observed.

## Cause
Raft takes two entries with the same term and index for the same, because a leader never forgets what it has logged in its term. A start ends a leader's term, and a revert does not.
A leader also logs entries of its own accord, so an idle ledger is not safe either.

## Fix
Each entry has a running hash, which is compared wherever Raft compares a term and an index. [The design](../../docs/design/replication.md#a-leader-that-forgets-its-entries) lists the places.

- **The hash is stored with the entry.** Computing it on each replica would need no space, but one flipped bit in a payload, which is repaired today, would set a replica apart for ever.
- **Votes carry hashes too,** or the longer branch would be elected. That includes the witness, which may be all that two quorums share, and the entries behind a poll's vote floor.
- **The hash alone was not enough.** With it, a1 still committed a second branch with a2 and b2, when the first was on b1, a3 and the witness. They had no entry to compare, although
  a1 had answered their heartbeats since the snapshot. Acknowledgements now carry that evidence. Dropping the appends instead would have dropped every append that a heartbeat overtakes.
- Cutting off a reverted leader's uncommitted entries was not tried. It misses a leader that has counted old acknowledgements, or that is rebooted before it notices.

## What no protocol can prevent
1. a2 and b2 are cut off from the rest at time T, and the rest freeze. The leader a1 wakes and reaches a2 and b2. They are a quorum, and must serve.
2. A snapshot of a1 is taken at T, and a2 and b2 are cut off. The rest settle a transfer and freeze. a1 is reverted, and reaches a2 and b2.

The three have the same memory and disks in both histories, and get the same packets. So they serve in the second too.

News that only the witness has brought is the same case for a quorum of data voters, because a false witness could have sent the same packets in the first history.

## News at second hand
At first, an acknowledgement carried only its sender's own news, and the rest travelled in heartbeats alone. A leader that was reverted within one failure timeout of its snapshot could commit before they arrived.
`reverted_leader_commits_before_the_second_hand_news_of_its_answers_arrives` showed that in 4 of 6 runs. Two rules have replaced the first check on acknowledgements.

- **An acknowledgement to the leader carries reminders,** as a vote does (`Rule::FreshAcknowledgements`). The leader judges itself, so an honest one drops nothing. The witness's reminders keep their mark, and it could already send them in any packet.
- **That alone was not enough.** The leader stopped, but its followers still learnt of the commit from each other. So an append now names the last heartbeat that the leader had from each node, and a follower that knows of an answer to a
  later one does not let its copy count towards a learnt commit (`Rule::FreshAppends`). It still acknowledges to the leader. It ignores the witness's word, or a false witness could slow every commit.
- **The follower with the news makes that test,** and not the replica that counts, as before. A replica without the news would otherwise count the acknowledgement of one that has it.
- We rejected never counting the leader's own copy towards a learnt commit. It needs no new field, but every commit would wait for the slowest of three disks or for the leader's word.

That script is unchanged, and passes 24 of 24 runs. It fails without either rule. In `only_one_follower_has_second_hand_news_of_a_reverted_leader` and `only_an_acknowledgement_brings_second_hand_news_to_a_reverted_leader`, only b2 has the news.
The first fails in 24 of 24 runs without `Rule::FreshAppends`, and the second in 24 of 24 without either rule.
`the_witness_cannot_keep_followers_from_learning_of_commits` covers a false witness, and fails if its word is believed.

## Tests
The scripts are in `testing/sim/src/scripts/forks.rs`. The first showed the bug, and is unchanged. Without `Rule::HashEntries`, each breaks a promise. The one about compacted logs does so only with the roles of production.
`followers_that_take_the_new_entries_are_a_quorum_with_the_reverted_leader` does so without `Rule::FreshAcknowledgements` too. Two unit tests in `offline.rs` cover a recovery, and a start
from a checkpoint of another branch. No test covers a fork in the entries that close a gap. `reverted_leader_meets_a_quorum_that_it_never_answered_since` is the second history above, and is expected to fail.

When a replica learnt of a commit, the simulator took the entry from any disk that had its term and index. That was the wrong branch in one run, so it now also compares the hash.

## Cost
- **Formats.** Entries, checkpoints, the witness's state, a recovery's summaries and plan, and the peers' packets have changed. Directories from before this change cannot be read.
- **Space.** An entry takes 8 bytes more on the disk, about 10 on the network, and 8 in memory until it is compacted. A packet takes about 14 bytes more.
- **Speed.** A follower counts an acknowledgement only once it has that entry. If the news of an answer overtakes an append, that follower's copy counts only at the leader until the next append. The same holds for as long as a follower knows
  only of an answer to a node's earlier process, while the leader has heard a later one. A replica that is short of copies then waits for the leader's commit index, which [was late at first](replication-53-a-commit-is-announced-late-after-a-restart.md).
- **The news at second hand** raised the peers' protocol to 14. By calculation, an append has about 16 more bytes for each node, and an acknowledgement to the leader about 30. Every other packet is about 11 bytes shorter.
- **Availability.** After a fork, a group may wait for an operator, and `meridian recover` may refuse. A false witness can keep its own vote from counting, and by lying in a poll those of the nodes that polled it.
- The witness stores one hash for each group. It already received a hash of the last committed payload in every heartbeat.

## Review
A second model read every place that makes or compares a hash, and found no way in which an honest cluster loses an entry, an election or an acknowledgement for good. The fix should stay.

- **One new bug** was found and fixed: [replication-44](replication-44-a-false-hash-from-the-witness-blocks-an-election.md).
- **Real processes.** The scenarios `leader-change`, `overlap-disk` and `long-pause`, and the audit's `disasters`, each ran once with three machines a site and broke no rule. No log mentioned a fork.
  A restore was only read, and latency was not measured.
- **A damaged hash.** In 40 runs of a throwaway test, one hash was changed in an entry, an append, an acknowledgement, the witness's position or a heartbeat. Service went on or returned every time. A follower's
  damaged hash makes the healthy leader exit and start again, as if it had been reverted. By reading, a follower that commits such an entry as its last is taken for another history, as one with a damaged payload is.
- **The tests.** The two tests in `offline.rs` fail without their checks. `learner_misses_the_restart_of_a_voter_that_forgot` still fails in 30 of 30 seeds without `Rule::CompareIncarnations`, for the same reason as before.
  The change to the simulator only narrows which stored entry it accepts, and it still fails if there is none.
- **By reading,** the hash is not cryptographic, so the witness can test a complete guess of an entry against it. The hash in the heartbeats already allowed that for some entries.

A testing model who did not write the fix for news at second hand read it across restarts, pulls, replaced machines and cuts, and found no way in which it stops or stalls an honest cluster. It should stay.

- **One new bug,** of latency alone, was found and fixed: [replication-53](replication-53-a-commit-is-announced-late-after-a-restart.md). In a healthy lab, the median of single transfers was about 5 ms both with and without the two rules.
- **Real processes.** `frozen-leader`, `partial-cuts`, `overlap-disk`, `bad-checkpoint` and `random_faults` each ran once with three machines a site, and `random_changes` with three and with six. They broke no rule, and no process ended by itself.
  No real process was reverted with its memory.
- **The witness.** Its acknowledgement is no longer dropped, and the leader now disputes it instead. The new script `only_the_witness_reminds_a_reverted_leader_in_an_acknowledgement` covers that. It passes 60 of 60 runs with each placement of the roles.
  With rotating roles, it fails in all 60 without `Rule::FreshAcknowledgements`.
- **The tests.** The script that left the known issues is unchanged. The plant `stale_acknowledgements_count` had to move with its rule, and is as strict: its script still fails in 8 of 8 runs without that rule.

## A larger quorum
We tried three of the four data voters. A reverted voter still loses a transfer when its site takes over: see [decision 341](../decisions/341-a-larger-quorum-does-not-stop-a-clone.md).
