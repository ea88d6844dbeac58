# 112 After a power loss, a group resumes without one member unless a disk is seen to be old

**Status:** Superseded. It [lost acknowledged transfers](../bugs/replication-1-power-loss-without-one-machine.md), so a group again waits for every voter. The record of the peers' commits and the rule for a witness that restarts during a cut remain. It relaxed the poll of all voters in [03](03-restarted-node-votes-only-after-recovery.md), and relied on [89](89-heartbeats-carry-incarnations.md).

- With the epoch commit, one stalled log stops every transfer, so one machine that failed to boot after a power loss stopped the whole ledger.
- A replica may now poll all the other members of its group, learners included, if they have all restarted, no site served alone, and no disk is seen to be old.
- The price is a new way to lose a transfer: in that one power loss, two more disks must lose their last writes, and no other replica may have the entry.

## The problem

Every start is treated as a start on an old disk, so a restarted replica that found no leader waited for every voter. Before the epoch commit, that stopped
the partitions in which the absent machine voted. Now it stopped all of them, until an operator ran `meridian recover`.
[03](03-restarted-node-votes-only-after-recovery.md) had tried "four reports of five", and left it out as unproven.

Some loss of safety cannot be avoided. Suppose that only a1, a2 and b1 have an entry, that a1 stays down, and that a2 and b1 both go back to the moment before it.
The six nodes that start then hold exactly what they would hold after an honest power loss at that moment. Any rule that resumes in the honest case resumes in this one.
So we looked for the rule that leaves only that case.

## The first model: is the poll safe?

We explored every schedule of a small model of one group with all seven members. It has two entries, two elections and one power loss. Any member may be the absent one, and
it goes on running, so it may return at any step. The witness restarts or does not. A disk may go back to any earlier log and term, and the model notices no
rollback, apart from a witness that is ahead of every log.

| Old disks | States | What fails |
|---|---|---|
| None | 14.8 million | Nothing, and the poll always succeeds |
| One | 99.6 million | Nothing |
| Two | 308 million | A commit is lost, only when the absent member and both disks are data voters. No term has two leaders |
| One, as a site begins to serve alone | 7.3 million | Nothing |
| Two, as a site begins to serve alone | 36.4 million | A commit is lost when the three are that site's two voters and the witness |
| The same, without skipping terms | 210 million | A term also has two leaders |
| One, as a site begins to serve alone, without comparing incarnations | 7.3 million | A commit is lost |

The model has no changes of voters, so it never shrinks them to one site. It therefore found nothing wrong with a variant that ignores the grant. The simulator does.
It also has all the replicas rejoin at once, so only a script covers one replica that reaches the absent member while the others do not.
For changes of voters between both sites we rely on an argument and on the simulator: every such quorum has three members, and the poll hears two of them.

## The second model: which old disks are noticed?

We listed every honest state of seven logs of up to four entries, with each absent member, and then every rollback of two disks that loses a commit. A replica knows of commits up to
one entry below the end of its log. There are 101,612 honest cases and 121,740 that lose a commit. A disk is *far behind* if its log ends more than one entry below the longest that is left.

| The group waits if | Honest cases that wait | Losses that are missed | Of those, with a disk far behind |
|---|---|---|---|
| Two voters are behind a known commit index | 8,922 | 46,386 | 16,560 |
| Fewer than two replicas hold that index | 0 | 61,128 | 31,302 |
| Two voters are behind an index that three voters acknowledged | 0 | 46,386 | 16,560 |
| **Any replica is behind what it once reported itself** | **0** | **29,826** | **0** |

The first was our plan. It assumes that three voters hold every commit, but a learner may hold the third copy when the witness acknowledges, so two voters can be behind honestly.
The third repairs that. Both still miss a disk that has gone back by a year, as long as the other has lost only a moment, because one voter that is behind looks slow.

We chose the fourth. Heartbeats already said how far each log was committed and fsynced, and each replica now stores the highest such position for each of its peers.
That adds six positions to a group's stored state and to its status. It also costs an fsync of its own 20 ms after a log falls silent.

## The conditions

| Condition | The script that fails without it | Runs that fail, of 24 |
|---|---|---|
| Every data replica has restarted | `two_voters_lose_their_last_writes_while_the_others_run` | 24 |
| No site served alone | `power_fails_after_a_site_has_served_alone` | 24 |
| No disk is empty or is seen to be old | `two_disks_are_rolled_back_in_a_power_failure` | 24 |
| The floor covers the learners' logs | `learner_has_the_last_copy_after_a_power_failure` | 24 |
| 1,000 terms are skipped | `two_voters_forget_that_they_elected_the_absent_machine` | 24 |
| Incarnations are compared | `absent_leader_has_an_acknowledgement_from_before_the_power_failure` | 23 |

- **Every data replica has restarted.** Without this, the rule would also end other waits, such as two restarts while a third machine is down. We kept those waits,
  so that the promise about two old disks is unchanged outside a total power loss.
- **One disk that is seen to be old is enough to wait,** although one is safe. A second may have gone unnoticed, and only honest disks have to resume by themselves.
- **Terms are skipped,** because no record is kept of votes. Two lost votes would otherwise let the absent member's term be used twice, with different entries at the same
  positions. The number is a bound on how many elections the absent member could have won with no other node hearing of one. We did not derive it.
- **The voters need not be settled,** as we had first planned, so long as both the old and the new voters span both sites.
- **The witness may be the absent member.** A site that restarts alone still needs it, for the reasons in [101](101-recovery-requires-a-witness.md). Neither applies when all six data replicas answer.
- **The wait of 500 ms** is not needed for safety. It lets the poll of all voters win when the machines start together.

[When things fail](../../docs/failures.md#the-fault-model) states the case that remains. The simulator's new fault gives up to two nodes bad disks in such a power loss. If
that leaves a commit on no disk that is present, it empties those disks, so that it stays within the promise.

## A witness that restarts while the link is cut

If the witness was killed, the link cut and the witness started again, service often did not return until the link was repaired. The guess about the cause was right.
The witness reaches both sites, so its poll took the longest log of either. A partition that had been led from site B had entries there that site A never got. The witness then gave
site A the grant, and rejected all its candidates.

| Option | Verdict |
|---|---|
| Give the grant to the site with the longest logs | Rejected. Each site may have the longest log of some partition |
| Take the shorter of the two sites' longest logs | Rejected. If the witness and the only voter of site A that had an entry both lose it, the floor is below a commit |
| **Take the holder's longest log, if each of its voters reaches its own floor** | Chosen. The gate let through only entries that a voter of each site had, and such a voter has lost no commit |

The floor also stays at or above every reported commit, and is not lowered if a log shows that the other site has opened a grant. A table test covers those guards, and no script does.
`witness_restarts_while_the_link_is_cut` failed in 24 of 24 runs without the change, and in none with it. On real processes, service returned in none of four tries before, and in all four after.

## What we got wrong

- The record of the peers' commits was first written 90 ms after a log fell silent. A scenario of learnt commits then found an entry waiting behind that write on a slow disk.
  It is now written after one heartbeat interval, which also narrows what can go unnoticed. An entry that arrives during that write still waits for it.
- The drills count elections by the rise in terms, and reported 4,011 of them for one power loss. They now leave the skipped terms out. The metric of a partition's term still jumps.

## The evidence

- In 5,000 random seeds, a group resumed without one member 3,325 times. It had a bad disk in 873 of those, and all its members were running in 1,775. Some runs now end with a power loss
  after which one node stays down, and require service.
- Three of those seeds failed, and no group had resumed in this way in any of them. Two gave an answer just after a disaster recovery, from an entry that only one survivor had.
  The third decided no new transfer after the loss of a site, with six machines in each.
- A second run of 5,000 seeds, on a later commit, resumed 3,385 times, and in 851 of those with a bad disk. One seed failed, again with no such resumption: its logs kept growing after the load had stopped.
- The drill `power-loss-one-down` kills every process under load, and starts all but a leader. In one run at 400 transfers a second on a busy machine, service was back after 1.5 s.
- The drill `recover` used to give up one machine after a power loss. It now gives up site A, for which the cluster still waits.
