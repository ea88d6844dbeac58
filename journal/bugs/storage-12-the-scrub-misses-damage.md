# storage-12: The scrub skipped checkpoints, and began again after each start

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading `store/src/maintenance.rs`, and then in two tests. The fix showed a third fault: the scrub followed the end of a growing archive for ever, and never came back to its beginning.

## Cause
The scrub read only archives, and kept its place only in memory. So a damaged checkpoint was found by the next start, and increments were written on top of it until then.
A node that restarted often never reached its newer records. A pass ended only if nothing had been appended since the last step.

## Fix
- A pass ends where the archive ended when the pass began. The scrub then reads that partition's checkpoint, at the same pace. A file that it cannot read makes the next checkpoint a full one.
- It stores its places in the file `scrub`, without an fsync. A start uses one only if an intact record begins there, since any other place would look like damage that no peer can repair.

A checkpoint is read once in a pass, and a pass over a large archive takes days. A partition that logs nothing takes no new checkpoint, so a start still finds the damaged one, and fetches a peer's.

## Tests
`the_scrub_finds_a_damaged_checkpoint` and `the_scrub_goes_on_where_it_was_before_a_restart` were expected to fail, and pass unchanged.
`the_scrub_comes_back_to_the_beginning_of_an_archive_that_keeps_growing` gave up after two minutes with the old rule for the end of a pass.

## Cost
Up to ten small writes a second. The scrub reads no more than before. The effect on speed was not measured.

## Review
A second model read it for a place beyond the archive's end, a checkpoint that is replaced or sent while it is read, and a full disk, and found no fault. None of those was run. A replaced checkpoint keeps its
disk space until the scrub has read it to the end.
