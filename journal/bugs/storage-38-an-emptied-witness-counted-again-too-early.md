# storage-38: An emptied witness stopped counting as lost before it had a position, so a transfer could be lost

**Status:** Fixed.

**Found by:** The author of the fix of storage-18, and its reviewing model.

## How it showed
The author of the fix of [storage-18](storage-18-a-damaged-last-write-passes-for-a-torn-one.md) named the gap, and its reviewing model showed it in a script. a1, b1 and the witness commit a transfer, and the power fails
before any disk records the commit. The witness starts on an empty disk and rejoins. The power fails again before a leader has sent it a position. a1 and b1 then start on empty disks,
and the learner with the third copy stays down. The ledger resumed without the acknowledged transfer, although all three disks had been seen to be empty.

## Cause
The witness counted as empty only while its term was 0, and it stores a term as soon as it rejoins. From then on, only the vote floor in its memory covered what it had lost.

## Fix
A witness that rejoins on an empty disk admits a loss, as one with a shortened log does, until its stored position has reached its vote floor. The write with its first term records that.

## Tests
`emptied_witness_has_rejoined_without_a_position_when_two_voters_lose_their_disks` failed 6 of 6 runs without the fix, with "a2 leads term 4 without the committed entry". It passes 12 of 12.
`witness_forgets_its_loss_in_an_idle_ledger_and_beside_a_site_that_serves_alone` checks that the admission ends.

## Cost
The witness's stored state for a group has one more byte. The format's version was not raised, because it has not been released.
An emptied witness counts as lost until a leader has reached it, and no longer only until it has rejoined.

## Review
A second model read the fix, and ran it together with that of [storage-39](storage-39-a-lost-disk-counted-again-once-its-log-grew.md). The witness always forgot its loss.
