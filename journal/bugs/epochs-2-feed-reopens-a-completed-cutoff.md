# epochs-2: After a restore, a feed delivered a new posting of a cut-off that it had called complete

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed

A member read its feed to `complete_through: 1`. A restore lost that cut-off, but none of the member's postings. The same cursor then delivered a new posting of cut-off 1.

## Cause

A cursor held only each partition's count and checksum of postings, and a new ledger reuses the numbers of lost cut-offs.

## Fix

A cursor also holds the highest `complete_through` that its reader has been given. It gets `cursor_lost` in two cases:

- That cut-off is not complete in the partition. As for a count that is ahead, a linearizable read first rules out a replica that is merely behind.
- A posting beyond the cursor belongs to that cut-off or an earlier one, because the new ledger has taken a cut-off of the same number.

Either shows on the first request to the new ledger, so a member meets the refusal while it follows the guide's steps, and not hours later.

## Tests

- `a_reader_that_completed_a_cutoff_which_was_then_lost_is_told_so` fails with either check taken out.
- `a_cursor_carries_the_highest_cutoff_that_its_reader_has_completed` covers the gateway's part.
- On processes, the first reproduction now gets `cursor_lost`.

## Cost

The cursor's format and a message between nodes changed. A reader that moves to a replica which has not yet executed its cut-off waits for one barrier.
A member that had read no lost posting may now have to read its feed again.

## Review
A second model read both checks, and found no gap in them. The guide still said that a feed continues whenever no posting was lost, and not that a posting
can come back in another cut-off. Both are corrected.
