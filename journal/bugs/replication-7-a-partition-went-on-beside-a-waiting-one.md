# replication-7: A partition went on with bad disks while another waited for the right ones

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
After a power loss, some machines started on old or empty disks. One partition waited, and the others elected leaders. Mounting the right volumes would take away what those
had written, so that they could have to wait for `meridian recover`. No transfer settled meanwhile. Random runs hid this, because they left such a partition its files.

## Cause
The fix of [replication-2](replication-2-a-quorum-of-empty-disks.md) held the other partitions back only once a quorum of bad disks had been seen. It did not while that partition still lacked
a report, or if the sign of the loss was the witness's position or a recorded commit.

## Fix
No poll gives a floor while some partition in which no quorum has rejoined has no floor of its own. Only a poll can give that partition a leader, so the ledger could not have
settled anything. The status names the partition. The simulator's exception is deleted.

The first fix asked whether any replica had rejoined, so a single one that had never stopped let the other partitions go on.

## Tests
- `no_partition_goes_on_while_one_waits_for_a_lost_log` failed in 40 of 40 runs without the fix.
- `no_partition_goes_on_before_the_loss_in_another_can_be_seen` failed in 6 of 6 runs in which the roles rotate.
- `no_partition_goes_on_while_one_with_a_surviving_replica_waits` failed in 8 of 10 runs with the first fix, and now passes 40 of 40.
- With the first fix and without the exception, 1,900 random runs that were made to end with bad disks passed, 400 of them with six machines a site.

## Cost
After a power loss, no partition answers reads while another waits for a voter, a disk or a checkpoint. A machine that stays down
delays every partition's poll by 130 ms, and not only those of its own partitions. Nothing was measured.

## Review
A second model looked, by reading, for a wait that never ends, and found none: no partition's poll depends on another partition's leader.
