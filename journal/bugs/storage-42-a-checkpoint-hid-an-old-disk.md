# storage-42: A peer's checkpoint hid that a damaged disk was also old, so a transfer could be lost

**Status:** Fixed.

**Found by:** The reviewing model of [storage-39](storage-39-a-lost-disk-counted-again-once-its-log-grew.md), by reading. Another model then showed it in the simulator.

## How it showed
Only a1, a2 and b1 have a transfer, and the power fails. a1 and a2 start on empty disks. b1 starts on an old one, whose checkpoint of that partition is also damaged.
Its peers have recorded a later commit for b1 than its log has, so all three disks show their loss, and the ledger must wait. Instead it resumed without the transfer.

## Cause
A stranded log fetches a peer's checkpoint before it has rejoined. That checkpoint was beyond the recorded commit, so b1 no longer looked old, and two lost disks are no quorum.
The fix of storage-39 acts only as a replica rejoins, and by then the sign was gone.

By reading, the other ways to close a gap do not hide a loss. A peer's entries, or a checkpoint that the log continues, leave its end where it was. A shortened log's unknown end stays until the log grows by an entry.

## Fix
A start that finds a log stranded stores where it ends, and the replica keeps that until it rejoins. If its log is meanwhile beyond that end, it reports an unknown lost end, as a shortened log does.
It then rejoins as any lost disk does, and stores its vote floor. The end goes into the node's first write, before which it sends no heartbeat and so has no source to fetch from.

We rejected two rules that need no stored state. Not fetching a checkpoint beyond the log's end fails if the source takes a newer one meanwhile. Not fetching while the disk is seen to be old fails if the only record is on a peer that starts later.

## Tests
`old_and_damaged_disk_fetches_a_checkpoint_while_the_other_two_are_empty` and `old_and_damaged_disk_loses_its_power_after_it_has_fetched_a_checkpoint` each lose the entry in 12 of 12 runs without `Rule::StrandedEnd`, and pass 24 of 24 with it.
They show the loss only if the roles rotate. With the roles of production, they pass without the rule, presumably because b1's other partitions still show that it is old, and stall the ledger.

Their first form took the backup too late, so that b1's disk was old without any sign. It failed with the fix too, which is [the documented limit](../../docs/failures.md#the-fault-model). The scripts now require the sign.

## Cost
- **Format.** A group's stored state has one more field, of one byte while it is unused. The data directory's format is now 16.
- **Availability.** A replica that was merely behind, and whose checkpoint is damaged, also counts as lost from its fetch until it has rejoined. The ledger waits if that completes a quorum of lost disks.
  By reading, such replicas are never a quorum by themselves, because a checkpoint covers only entries that a quorum has.

## Review
A testing model who did not write the fix read every use of the stored end, and found no hole and no endless wait. It should stay. Each of these cases ran once on real processes, with one partition:

- **The bug.** Before the fix, the ledger resumed without the acknowledged transfer. With it, the ledger waited and named a1, a2 and b1, also after b1 had restarted and the power had failed again. It served with every transfer once the two volumes were back.
- **A recovery** from that wait said that transfers may be lost, and named the three disks, whether the checkpoint was damaged or deleted. It does not read the stored end, but a start that finds a gap removes the disk's note.
  The ledger then served, also after a power loss. By reading, a move clears the stored end with the log, and a recovery that leaves it in place is not held up by it.
- **A replica that was merely behind,** with a damaged checkpoint, held nothing up after a power loss.
- **The cost in availability is real.** With such a voter, an empty voter and an empty witness, the ledger now waits although a1 and b1 have everything. It used to serve. The status names the disks, and `meridian recover` ended the wait in 5 s without a loss.
