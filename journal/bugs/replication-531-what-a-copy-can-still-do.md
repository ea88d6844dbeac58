# replication-531: Two reverted machines can lose a transfer, and a reverted leader gives early times

**Status:** The early time is fixed if the wall clock goes on, and no late payment settles even if it does not. The rest is open. Both take a revert with memory that loses under a second, on a hypervisor without a generation counter.

**Found by:** The model that built [wide quorums](../decisions/530-wide-quorums.md), in the simulator.

## Two machines
a1, a2, b1 and b2 settle a transfer, unheard by the rest. a2 and b1 are reverted, and elect a leader with a3, b3 and the witness. An old or empty disk can stand in for one of the two reverts.

**No quorums prevent that, unless every commit waits for the witness or for all six disks.** Suppose that one waits for neither.
It then has at most two copies in one site. That site and the witness must be able to take over, and share only those two machines with it.
Revert both, and the four see just what they would if the other site had died before the commit.

With such commits, any stalled disk would cost a round trip to the witness, and the witness and any one machine would stop the ledger. We did not build that, and three reverts would defeat it.

A second model checked the proof, and agrees. It holds for any protocol, since the four have no trace of the commit. It covers a commit that waits for a machine's memory too.
Its one premise is that a whole site and the witness can take over. The only escape breaks another promise: that the ledger serves with the witness and a machine dead.

**Refusing machines without a generation counter** is the one way out that no protocol needs. We did not build it. Every virtual machine that we have run on lacks the counter, so no lab would start, and a cluster of release 9 on such machines could not be upgraded.
Most hypervisors have a VM generation ID instead, but Linux tells of a change only after the copy has begun to run ([407](../decisions/407-ask-the-hypervisor-about-clones.md)). That would narrow the second to some milliseconds, and is untried, for lack of a hypervisor that we can revert.
A copy of the process alone is [now noticed](replication-2422-a-restored-process-went-unnoticed-on-bare-metal.md).

## An early time
A reverted leader's timers have gone back with it. A script saw a settlement time 769 ms before the transfer was sent, with every wall clock right.

A node takes a leap of its wall clock for a fault until two others agree with it. Meanwhile it reports its steady clock, which had stood still. That gave three early times:

| Cause | Early by | Fix |
|---|---|---|
| After the leap the leader heard one peer first, and of two clocks the earlier wins | The time lost | For up to a second after a leap, there is no time if it would be early by all the clocks that have not jumped, and those all agree with the leap |
| The reverted machine was a new leader's only peer, and its report capped the time | 200 ms less | The same rule, for a peer's leap |
| After a leap of under 200 ms the leader kept its old reports, which capped the time | Up to about 100 ms | That cap rises by the leap |

A correction now also lifts the limit of one drop of the readings a second, because taking the snapshot may have paused the machine.
A time is still at most 200 ms ahead of the median. After a leap, an epoch may wait for the next reports.
If every machine's timers stand still together, no clock is left to agree with the leap. Times then stay early, and steps whose deadline lies in between get `retry`.
**No rule can avoid that.** Let every timer stop for 900 ms while the wall clocks go on, or let [every wall clock step](ledger-442-small-jumps-pass-the-promised-200-ms.md) 900 ms ahead in an instant. Every machine reads and receives the same in both cases.
The first needs the wall clocks' time, and in the second a time may be at most 200 ms ahead of the timers'.

## If the wall clock goes back too
Nothing on the machine then shows that time has passed, and it stamps entries by its wrong clock until its peers' reports arrive. Its script failed 15 of 30 seeds. We first built these:

| Attempt | That script fails | Why it is not in use |
|---|---|---|
| [Followers drop an append](../experiments/early-time/followers-refuse.patch) whose header names a heartbeat of theirs that is over 100 ms old (`REFUSE=1`) | 15 | The leader sends the same entry again |
| The same, and a process begins again after losing 100 ms (`AGAIN=1` too) | 0 | A follower cannot tell a revert from a queue. Three scripts with a slow link or machine then fail in each of three seeds, and in a fourth a slow site did not vote again |
| [The leader logs a command only after a round trip](../experiments/early-time/leader-probes.patch) that shows a peer's clock in step, and waits 200 ms if one is not | 0 | A jump of one peer's clocks paused the ledger |

[Decision 790](../decisions/790-a-leader-probes-a-peers-clock.md) finished the last one, which then failed two scripts about bad links and was undone. With it, a peer that had lost the same time still vouched for the leader, until the other site's reports arrive.
`leader_and_its_neighbour_that_lose_the_same_time_give_no_early_one` showed that in 18 of 18 seeds, and is in the patch.

A neighbour whose clock is simply behind vouched for it too, as a model found on real processes. With a2 30 s behind, 4 of 4 transfers got times about 550 ms early, and 1 of 4 late payments settled.
`reverted_leader_beside_a_slow_clock_gives_no_early_time` is in the patch too. One could compare each answer with that peer's own last reading.

**A late payment no longer settles.** The leader asks the other site before a step that is nearly due ([1082](../decisions/1082-probe-only-for-a-step-that-is-nearly-due.md)).
The scripts are `reverted_leader_settles_no_late_payment` and `site_that_was_suspended_with_its_clocks_posts_no_expired_hold`.

## Tests
`reverted_leader_gives_no_early_settlement_time` and `leader_that_is_reverted_by_any_short_time_gives_no_early_one` each fail in 3 seeds of 6 without the fix.
The scripts that revert a machine across a cut no longer excuse early times, and `reverted_machine_is_in_two_majorities_of_the_only_site` then fails in 5. No real virtual machine was reverted.

`leader_that_is_reverted_with_its_wall_clock_gives_no_early_time` passed 30 of 30 seeds with the probes, and is expected to fail without them.

`two_reverted_machines_are_all_that_two_quorums_share` and `timers_that_all_stand_still_together_give_no_early_time` are expected to fail.
So are `reverted_machine_and_an_old_disk_are_all_that_two_quorums_share`, in which the old disk is a lone site's witness's.

One reverted machine was enough before rules 6. Wide quorums now hold under any rules, which `one_machine_of_a_ledger_that_began_with_the_first_rules_is_reverted` checks.
