# replication-2: The ledger resumed as `normal` although a quorum of its disks was plainly empty

**Status:** Fixed for disks that are empty or seen to be old. Also fixed if [the mark](../decisions/2031-a-mark-outside-the-disks.md), a follower of a feed or a standby shows the loss. For the rest, which is fault A, [no fix is possible](#why-old-disks-can-pass).

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
a1, a2 and b1 alone had a transfer, and then started with their volumes unmounted. The ledger resumed from the other replicas, without the transfer and without a warning.

## Cause
The poll of restart recovery counted an empty or old disk's report like any other, however many there were. The simulator never lost more disks than the cluster must survive.

## Fix
A poll gives no vote floor while the voters that are empty, or are seen to be old, are a quorum, or while a recorded commit is beyond every log. `meridian status` names the disks.
Disks are rightly empty until the first commit after a bootstrap, a restore or a recovery. The first version also excused them until the first commit after a replica had moved,
which left the bug in an idle partition.

That version also let the other partitions go on with the bad disks. Mounting the volumes then took away what they had written, and they waited in their turn, as a random run with six machines a site showed.
They now wait too.

A quorum in which one disk is an earlier copy that nobody can recognize is still not noticed. [When things fail](../../docs/failures.md#the-fault-model) says why it cannot be.

## Tests
- `three_voters_fail_to_mount_their_volumes` and `two_machines_of_the_only_site_fail_to_mount_their_volumes`, which CI also runs without the rule, and requires to fail then.
- `three_voters_fail_to_mount_their_volumes_after_a_replica_has_moved` failed in 12 of 12 runs with the first version.
- Some random runs now end with any set of empty disks, or with any set of old ones that leaves a copy of the last commit and the last term. They require a wait or right answers,
  and service once the volumes are back. Without the rule, 2 of the first 300 seeds elected a leader that lacked a commit.
- `the_wait_for_a_quorum_of_empty_disks_ends_with_a_recovery_that_warns_of_a_loss` runs the runbook's way out on real processes.
- The reproduction on real processes now waits, and has the transfer once the volumes are mounted.

## Cost
Availability: if a quorum's disks are really gone, the ledger waits for `meridian recover`, even if a surviving replica happens to have every transfer. No speed is lost.

## Review
A second model found by reading, and showed with two scripts, that partitions still went on beside a waiting one, even with three machines a site:
see [replication-7](replication-7-a-partition-went-on-beside-a-waiting-one.md). Before that change, 1,500 fresh random seeds passed with three machines a site, and 198 with six.

## Why old disks can pass
1. The power fails at T, and every machine starts again.
2. The same, and a transfer then settles. The power fails again, and every machine starts on a copy of its disk from T.

Let both last starts be at the same time. Every node then has the same disk, clock and packets in both, so it does the same. In the first the ledger must resume with no operator, so in the second it resumes without the transfer.
Any further record that a node kept would be one more disk that can go back. `a_ledger_whose_disks_and_mark_have_gone_back_does_not_resume_without_a_transfer` runs both on real processes, and is expected to fail.

## Evidence from outside
That argument holds only while no client says what it has seen. A member's feed cursor or a standby now proves the loss, and the ledger stops: see [decision 1080](../decisions/1080-a-feed-cursor-proves-a-loss.md).
`a_followers_cursor_stops_a_ledger_whose_disks_have_gone_back_until_a_recovery` failed without that. What neither has seen is still lost without a trace, and the test above has neither.
A house can also [name members](../decisions/1760-wait-for-named-followers.md) for whose followers the ledger waits, however late they come.
