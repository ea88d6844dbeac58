# replication-2036: copies from just before an outage of the mark's store pass for the newest

**Status:** Open. Two other holes that were found with it are fixed.

**Found by:** A model that read [the mark](../decisions/2031-a-mark-outside-the-disks.md) just after it was built, and then tried it on real processes.

## How it showed
The disks were copied, and the mark's only store failed within the next few seconds. The ledger ran on, and settled a payment. Every machine was then put back to its copy, and the store came back. The ledger resumed by itself, and the same money was paid again.

## Cause
Only the nodes' disks record that a store has fallen behind, and these copies are from before that was noted. The nodes then see the same disks and the same mark as after a power failure that took the store first, when they must resume.

## Fix
None is possible from the disks and the mark alone, for that reason. These would each close it, at a price:

| Option | Price |
|---|---|
| Stop payments while no store takes the mark | One dead store becomes an outage |
| Note a failure at once, and not after five seconds | It only narrows the window, and a store that loses power just before the nodes would need a vouch |
| Give every follower a second again, as release 9 did | It caught this case if a member had read the payment and came back in time. It is the race that the mark replaced |

A second store, a standby or a named follower closes it today.

The two other holes:

- `meridian recover` took a mark that the nodes knew to be behind for a current one. It now reads the survivors' notes.
- The first start on disks of release 9 needed no word even while the store was failing, so a snapshot from before the upgrade resumed. It now waits for the store.

## Test
`copies_from_just_before_an_outage_of_the_marks_store_do_not_pass_for_the_newest` is expected to fail. The other tests in `crates/meridian/tests/processes/marks.rs` cover the two fixes.

## Cost
The first start after a stop for the upgrade waits for a store that `mark.json` names.
