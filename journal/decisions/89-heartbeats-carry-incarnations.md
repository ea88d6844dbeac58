# 89 Heartbeats carry the peers' incarnations, so that no quorum counts a forgotten answer

**Status:** Current. It supersedes the rule for learners in [03](03-restarted-node-votes-only-after-recovery.md).

- Two disks that came back old or empty could lose a settled transfer, or elect two leaders of one term, with no operator involved.
- Each heartbeat now lists the incarnations ("boots") of the peers that its sender has accepted. A node that hears of one that it does not know stops counting that peer's answers.
- An acknowledgement grows by one byte, and the queue in which a learner held answers is deleted.

## The problem
A *boot* is a random number that names one run of a process. A node that starts may have lost its disk, so it asks every voter how far
its log reaches, and never votes for a shorter log. We call that a census. A leader forgets a follower's acknowledgements when it
meets the follower's new boot. We believed that these two rules left no gap, because the census asks the leader too. A small model of one
group found this race, and the simulator then reproduced it:

1. a2 and b1 acknowledge an entry, and both lose their disks. The leader's own disk is slow.
2. b2 reports to their new boots that it has no such entry. It then receives the entry, and acknowledges it.
3. The leader has not met the new boots. It counts three acknowledgements, and commits.
4. The new boots ask the leader, whose disk still lacks the entry. They are admitted, and elect a leader without it.

Votes have the same gap. A candidate wins with a vote that has been forgotten, and then loses its own disk before the census asks it.
The voter votes again in the same term. Random runs have found neither race.

The answers of such a quorum were never all true at one moment, and b2 knew that when it answered. So b2 must say what it knows.

## Options
We built only the last. The sizes are counted from the encoding, in which a boot takes up to 10 bytes.

| Option | Added to each answer | Why, or why not |
|---|---|---|
| A leader commits only what is on its own disk | Nothing | The model still loses an entry, when the leader's disk is one of the two |
| Every leader holds each answer until all members have completed a later round trip, as learners did | Nothing | It adds a ping's interval, 20 ms, to each commit, and 180 ms when a member has just died |
| Each answer lists the boots of its group's seven members | Up to 70 bytes | A candidate first sees a voter's list during the election, and a stale entry would then cost it a vote |
| Each answer carries a hash of that list | 8 bytes | A hash that differs does not say which peer to forget |
| **Pings carry the list, and each packet says how many boots its sender has accepted** | **1 byte**, or 2 after 127 boots | Chosen. Lists are compared before any election, and an answer costs two comparisons of integers |

The price is up to 10 bytes for each node in every ping: 70 bytes with seven nodes, and about 500 with 49.

## The rule
1. When a ping names a boot of a peer for the first time, and we have accepted another, we forget that peer's acknowledgements and vote.
2. We ignore that peer's further answers until it echoes a ping that we sent afterwards. This stops an old boot's answer that arrives late.
3. We count an answer only if we have had a ping with a list at least as new as the answer. The count is read as the answer is sent, after the sync.

Boots have no order, so we cannot tell whether the other node's is later or earlier than ours. The round trip decides: a boot that
answers after another was named is the later one. A stale name therefore costs one round trip, once, and cannot cause a livelock.
A failover changes no boot, so it triggers none of this. A node that accepts a boot pings at once, so the third step seldom drops an answer.

**A node that has accepted no boot of a peer names none, and casts no doubt.** The model treated that as a difference. We did not, because
every restarted node would then make its leaders forget all the peers that it had yet to meet. This part rests on an argument alone.
The danger would be a node that reported to a new boot, restarted, and then completed the old boot's quorum. But it answers only once it is admitted.
After a census it has met every voter, and names their boots. After a marker, the entry or the term in question is already settled without it.
**If a census is ever allowed to leave out a voter, this argument fails,** and a missing boot must count as a different one.

**Reads need nothing.** A confirmation says that its sender knew of no later term at a moment after the read arrived. A disk that is lost
afterwards does not make that untrue.

## What it replaces
No census asks a learner, so a learner that led or campaigned held each answer in a queue until every member had completed a later round
trip. But each quorum has a second voter, whom the census does ask. If that voter answered before it reported, the census finds the entry or
the term. If it answered afterwards, it names the new boot. So the queue is gone, and its two scripts now guard the new rule.

## The evidence
The scripts are in `sim/src/scripts/races.rs`. Each passes with the rule. `meridian simulate --without compare_boots` removes it.

| Script | Unsafe runs of 60, without the rule |
|---|---|
| `two_voters_forget_acknowledgements_that_the_leader_has` | 60 |
| `two_voters_forget_acknowledgements_that_arrive_late` | 60 |
| `voter_and_candidate_forget_an_election` | 55 |
| `learner_wins_with_a_forgotten_vote` | 60 |
| `learner_commits_with_a_forgotten_acknowledgement` | 60 |

We also removed each step alone, and ran the first three scripts with 40 seeds each. Of those 120 runs, 52 were unsafe without the first step,
20 without the second, and 44 without the third.

The new rule hides part of another. Without the ordering of boots, `acknowledgement_of_an_old_incarnation_arrives_late` used to fail in every run,
and then failed in only 8 of 50. The script now lets the leader meet the new boot before any peer names it, and delivers the old boot's
pings before its acknowledgement. It fails in 50 of 50 again.
