# operations-47: A recovery saw no risk, although a survivor's machine had run on with another copy of its disk

**Status:** Fixed, unless nothing that survives has any later news. [The mark](../decisions/2031-a-mark-outside-the-disks.md) now has such news.

**Found by:** A random run of the simulator.

## How it showed
Random seeds 2005469 and 2009959, with three machines a site, on `5afa9882`. Site A served alone, and a2 had been cloned. The copy that won committed entries with a3, and a1 never heard it directly.
A dry run without a3 and the witness's disk, and with the other copy's disk, said that nothing could be lost, and would have dropped acknowledged transfers.

## Cause
The command took a disk for an old one only if another survivor had heard its machine report a later commit. But a1's disk did show it, by the later claim of a2 that a3 had passed on.

## Fix
A survivor counts as lost if a surviving data node has stored a greater claim for its machine than its own disk has. That holds for the witness's disk too. The witness's own word on claims is not used.
If no survivor has any later news, the disks are those of a ledger that has simply done less, so nothing on them can show it. `backup take` therefore records its cut on its host, and `recover` warns if the survivors have less:
`a_recovery_does_not_promise_that_nothing_is_lost_if_its_host_has_backed_up_more`. A loss after that backup, or one that only another host's backup shows, still goes unnoticed. The verdict states its assumption, in JSON too.

## Tests
`a_disk_counts_as_lost_if_a_data_node_knows_of_a_later_start_of_its_machine` failed without the fix. Both seeds passed with the fix alone added to that commit. It was not run on real processes.
`a_recovery_notices_that_every_disk_is_an_earlier_copy` is the rest, and passes since there is a mark. Without one, its recovery reads the very files that one made before the lost transfer would have read, and that one loses nothing. The command could pass it only by calling every recovery a loss of any age.

## Cost
A disk counts as lost even if the later process acknowledged nothing, as when the machine was started once without its volume. The command may then name a risk where there is none. A recovery's plan has each survivor's claims.

## Review
A second model ran dry runs on real processes. An earlier copy of a2's disk, or of the witness's, was named and changed the verdict, although no transfer had been sent since the copy.
There was no false alarm after a power loss, a kill just after a start, a restart just before the command, the replacement of b2 and of the witness, an emptied witness that had caught up, an earlier recovery or a restore.
By reading, a node is silent until its own claim is on its disk, a resumed recovery assesses nothing anew, and an outbid clone that has met nobody leaves no claim behind.

The review found [operations-48](operations-48-a-recovery-misread-the-claims.md) and [promises-11](promises-11-the-simulator-expected-a-recovery-to-see-an-unknown-twin.md), and added the plant `recovery_trusts_an_outbid_copy`.

## Evidence from outside
A follower of a feed or a standby now stops the ledger as soon as its disks have gone back ([decision 1080](../decisions/1080-a-feed-cursor-proves-a-loss.md)). `recover` then reports a loss of any age, as `a_followers_cursor_stops_a_ledger_whose_disks_have_gone_back_until_a_recovery` shows.

## A cursor contradicts the recovery
That held only if the ledger ran before the recovery. Afterwards the member's cursor named another ledger, so it got `cursor_lost`, and the ledger served on with a clean status.
But a ledger that claims to have lost nothing has vouched for its predecessor's cursors. They now count as its own, so one that is refused stops it, and the next recovery announces a loss of any age.

- It cannot come before the first transfer for certain, because a client stops at a change of ledger until its bank goes on.
- Only the last predecessor counts. A follower that sleeps through two recoveries gets `cursor_lost`, as before.
- A member that has read from a site which was given up and revived (fault B) now stops the new ledger. It has indeed booked what that ledger lacks.

The simulator already demanded that no cursor is refused after a recovery without a risk, and now fails if one stops the ledger.
The tests are `a_followers_cursor_stops_a_ledger_whose_recovery_has_overlooked_a_loss`, on real processes, and the script that catches the plant `cursor_cannot_contradict_a_recovery`.
