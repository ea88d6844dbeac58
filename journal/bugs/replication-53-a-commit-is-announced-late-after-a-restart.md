# replication-53: After a restart behind a partial cut, one site learnt of every commit a tick late

**Status:** Fixed.

**Found by:** A testing model of the fix of [replication-18](replication-18-a-reverted-leader-reuses-its-term.md), by reading and then on real processes.

## How it showed
b3 was cut from b1 and b2, and restarted. The median of single transfers at b1 rose from 5 ms to between 17 and 20 ms. It stayed there while b3 was down, even with every link repaired. Before that fix, it stayed at 5 ms. No answer was wrong.

## Cause
b1 and b2 knew of the leader's answers only to b3's earlier process, and each append named the later one. So they vouched for no append, and no follower could learn of a commit by itself.
The leader had their acknowledgements, assumed that the followers had them too, and sent its commit index only after a tick.

## Fix
A follower's heartbeat already names the answers that it knows of. When the leader guesses who can learn of a commit, it now leaves out the voters that name an answer to another process than the last that it has heard.
That only sends a true commit index sooner, so the rules of safety are unchanged.

We rejected letting a follower ignore an answer to an earlier process, because that answer may be its only proof of a revert.

## Tests
`the_leader_announces_a_commit_at_once_if_too_few_voters_vouch_for_it` fails without the fix. On real processes, the median at b1 is now 7.6 ms in that state.

## Cost
The leader looks through its followers' known answers for each such guess. That was not measured under load. In that state a commit still takes one more round trip to reach the other site.

## Review
A testing model who did not write the fix read it, and found no fault. It changes only when a true commit index is sent, and the witness's word is set aside before it is looked up. The test fails without the fix. No existing test was changed.

On real processes, a learner, a voter or the witness was restarted behind one of seven partial cuts and then left down. In two such series every transfer settled, the checker of `meridian bench` found nothing in the first, and `meridian verify` passed.
The machine was busy, so the times say little. In the quieter series, the median at b1 was 10 ms in the state of the bug, and between 7 and 14 ms with every node up.
A further run of 200 s with random faults and changes of machines, and with the sites 15 ms apart, settled 105,574 transfers and broke no rule.
