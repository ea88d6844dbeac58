# storage-18: Damage to the very last write of a log passes for a torn write

**Status:** Open. One fsync for each write cannot show the difference, and a second one was not tried.

## How it showed
By reading, and then in a script. Site A serves alone, a1 and a2 commit an entry, and the power fails before either writes again. Both disks then lose a sector of
that write. The site resumes: "a1 leads term 4 without the committed entry", in 13 of 18 seeds. In the other five a later write had followed on one disk.

Every disk of a quorum must be hit, in the last write before it stopped. One such disk is an old disk, which restart recovery makes safe. A node stores its peers' commits
within a heartbeat interval, so only a transfer from the last moments is at risk. A newest file that is cut short looks the same, and can lose more.

The simulator hid this. Its `DamagedEnd` always recorded where the log had ended, which the store does only if a later write follows.

## Cause
These two histories leave the same bytes on both disks. In one, the power fails during the write, and one sector never arrives. Nothing was acknowledged, and the site must resume.
In the other, the write is fsynced and acknowledged, the power fails, and that sector is then lost.

## Fix
None. Believing the manifest of a half-readable last write would make the ledger wait for an operator after some ordinary power losses. Telling the two histories apart
takes a second fsync, of another sector, before every acknowledgement. That would double the disk's share of every commit, and we have not built it.

The simulator now agrees with the store: if the last write stored all the damaged entries, it undoes that whole write and records nothing. The two scripts that need
a stored end now make one more, empty write first, and demand what they did before.

A deleted newest file is [storage-19](storage-19-a-deleted-log-file-passes-for-an-old-disk.md), which is fixed on the data nodes.

## Tests
Expected to fail: `last_copies_are_both_in_a_damaged_last_write`, and `a_lost_sector_in_the_very_last_write_is_not_taken_for_a_torn_write` on the real store.

## Cost
None.
