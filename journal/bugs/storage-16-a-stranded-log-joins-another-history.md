# storage-16: A node with lost commits and a damaged checkpoint gave them up, or joined them to the other history

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In a scenario, a3 returned with commits that the others had lost, and without its checkpoints. It fetched theirs and continued them with its own entries, even where the term then went
down. If they had none that reached its entries, it deleted those. The status said only `a3 to catch up`.

## Cause
The [fingerprints](promises-2-a-node-with-lost-commits-waited-silently.md) of a log's terms begin in its checkpoint, so a [stranded log](storage-4-one-flipped-bit-discards-every-log.md) had none to compare.

## Fix
Every write stores the position and fingerprint of the last commit and of the last entry. A stranded replica reports them, and its peers compare them with their logs. A checkpoint may
arrive first, so a start compares them with that too, and withdraws if they differ. A node that has withdrawn fetches nothing.

The first attempt compared only the checkpoint, and missed the case in which there is none to fetch. If the lost commits also have the later term, no peer can tell until its own log
passes them. So stranded entries are now kept until a peer's log reaches their last commit. Until then the status does not name the node as holding lost commits.

That left a race, which a reviewing model found by reading and a scenario then reproduced. A peer counts as alive once it echoes a heartbeat, which it may do without having seen the statuses in it.
The node took its silence for agreement, rejoined by a poll, and cleared its entries. Waiting only while a peer's log has a later term and a lower index would not do, because the race also showed with a longer log.
So each status now names the peers whose last commits the replica has on its disk, and the node waits to be named.

`meridian recover` refuses a disk with a gap as damaged, unless the partition's directories are missing too. It saw that disk, or one with a checkpoint of the other history, as an old one. It now compares the stored fingerprints, and refuses if they are of another history. If they are only beyond the kept log, it announces a loss.

## Tests
In the scenarios of `lost_commits.rs`, these three failed without the fix: `lost_commits_that_follow_a_gap_are_kept_and_named`, `lost_commits_are_not_joined_to_a_checkpoint_of_the_other_history` and
`lost_commits_of_a_later_term_that_follow_a_gap_are_not_given_up_for_a_shorter_log`.
So did `lost_commits_that_follow_a_gap_are_kept_although_no_peer_has_compared_them` for the race, with both lengths of log, and `a_recovery_notices_lost_commits_that_follow_a_gap` and
`commits_that_follow_a_gap_are_not_given_up_without_a_word` for the recovery. It was not run on real processes.

## Cost
About 30 bytes for each group in each write, and two more fields in a replica's status (protocol 13). Speed was not measured. A stranded node of the history that goes on also withdraws if it
happens to fetch the other one's checkpoint, and must then be emptied.

## Review
By reading, a peer's word cannot be left over from an earlier start of the stranded node, and the witness's is dropped. The simulator showed that entries which a recovery had given up
came back: see [promises-5](promises-5-commits-that-a-recovery-gave-up-came-back.md).
