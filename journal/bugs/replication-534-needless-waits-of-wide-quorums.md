# replication-534: Wide quorums brought six needless waits

**Status:** Partly fixed. A wait remains beside [a slow learner](#a-slow-learner). None lost anything.

**Found by:** A model acting as a tester of [decision 530](../decisions/530-wide-quorums.md), on real processes.

| How it showed | Cause | Fix | Script |
|---|---|---|---|
| A lone site had lost the witness and a machine, and starting the witness did not help | The other site's old logs still named the witness as a voter, so it polled the dead machine | Only the present voters' logs count | `witness_that_hears_both_sites_restarts_after_the_holder_has_lost_a_machine` |
| With the witness and a voter dead, a learner that returned from a cut did not help | Ending its excuse needed one of those two | An excuse [ends while the witness is down](replication-634-an-excuse-ends-too-soon.md). It still waits if the two die at once | `learner_that_was_cut_off_stands_in_for_a_voter_without_the_witness` |
| In a rolling upgrade, the old witness gave the grant to a site that could not use it | Only the data nodes had the new quorums | They use majorities until rules 6. So does a node while it replays earlier entries | `majority_is_enough_until_the_rules_are_switched` |
| A site whose learner reached neither neighbour could not take over | The learner kept up with the leader, and was not excused | It is | `learner_is_cut_from_its_neighbours_and_then_the_other_site_dies` |

The tester's four reproductions now serve on real processes. The scripts were not run without the fixes.

## A slow learner
A sidelined learner that kept up was not excused, so its site's takeover waited for its disk. That took 1.2 s with syncs of 150 ms.

It is now excused while both its neighbours are up and not sidelined, and the witness is up. That changes only when an excuse is logged, so the quorums intersect as before.
The tester's case now pauses for 0.1 s on a lab. `site_with_a_slow_learner_takes_over_within_200_ms` fails in every seed without the fix.

**Cost.** If the witness and one of those neighbours die at the same moment, the ledger waits, as it does with a dead learner. `slow_learner_stands_in_for_a_voter_without_the_witness` has them 200 ms apart, and `witness_and_a_voter_die_at_once_beside_a_slow_learner` is expected to fail.

## Before rules 6
A site that lacked a machine got no grant, and an eviction of the other site stayed pending. The witness executes nothing, so it did not know that a majority was still enough.

Each data node now tells it of rules below 6 every 100 ms, and of the switch at once. It goes by majorities while every live replica of partition 0 has said so in the last 400 ms.
The message is one that the protocol has, and an earlier witness ignores it. Beside earlier data nodes, the witness behaves as before.

**Why it is safe.** The witness counts no commit and no vote. A wrong belief could only give the grant to a site that must then wait for its third machine.

**Tests.** `machine_dies_and_then_the_other_site_before_the_rules_are_switched` and `site_that_lacks_a_machine_serves_alone_on_request_before_the_rules_are_switched` fail in every seed without the fix.
`grant_goes_to_the_whole_site_just_after_the_rules_are_switched` guards the switch. The tester's eviction now succeeds on a lab with data of `195606a9`.
The simulator's list of what the witness may be sent has gained the number of the rules.
