# operations-1: A site that was catching up overwrote its only consistent copy, so losing the other site lost what both had saved

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
A transfer settled while both sites served. Site B was then away for long enough to need a state transfer, and site A was lost while B copied.
`meridian recover` refused, because B's partitions were at different points in time. Only a restore was left. With six machines a site no timing
was needed: starting site B after three of A's machines had died was enough.

## Cause
A replica kept one checkpoint, and each partition replaced its own without regard to the others. A site's machines fetch the partitions in the same
order, so they all lost the old partition 0 together. A replica's own checkpoints did the same if one log caught up sooner than another.

## Fix
While the other site holds the grant, the store keeps a [fallback](../../docs/design/storage.md#fallbacks) before it first replaces a partition's checkpoint: hard
links to the old checkpoint, and a copy of the log after it and of the `up-to-date` note. Where the plan of a recovery used to give up a copy, it
now first takes that copy back to its fallback, and states the time from the fallback's note. The conversion puts the fallback back.

Fallbacks are deleted when the grant is released. A renewal must not replace them, and a node that was away cannot tell a renewal from a new
grant. So a grant now carries the number of the first one since the last release. A recovery keeps that number and the fallbacks that it did not use.

## Tests
- The nine scripts in `scripts/fallbacks.rs`. Without fallbacks eight fail, six of them with the refusal. The ninth deletes the fallbacks and requires
  the refusal, as `recovery_is_refused_while_the_other_site_catches_up` did. If a renewal replaces the fallbacks, two fail.
- Random runs now make a dry run whenever the site without the grant replaces a checkpoint. It must keep every entry that committed while both
  sites served, unless that site has had a bad disk. Without fallbacks, 2 of the first 100 seeds fail.
- `fallbacks.rs` in the store's scenarios tests the real files. Its first three tests fail, in turn, if the checkpoint is not linked back, if a fallback is replaced
  within its outage, and if its checksums are not read.
- `a_site_whose_partitions_have_caught_up_unevenly_is_recovered_from_its_fallbacks` puts fallbacks back through `meridian recover`, and fails if the checkpoint is not linked back.
- Both reproductions do so too, on real processes. Each now recovers and finds the transfer. One run of them also called two reverted disks incomplete, because
  their peers had recorded later commits. `a_copy_that_goes_back_to_its_fallback_states_that_time_and_is_not_taken_for_an_old_disk` catches that.

## Cost
Until the grant is released, the site that is behind stores one more checkpoint and log for each partition. Its log writes wait while a partition's entries
are read for the copy, once in each outage. A recovery also reads the fallbacks. None of this was measured. The grant, on disk and between
peers, and the stored plan have new fields. The data directory must be on a file system that has hard links.

## Review
A second model added the test of `meridian recover`, saw the store's tests fail, and found operations-10 and security-13. Reading found nothing wrong with a
power loss while a fallback is made or put back, a damaged checkpoint that is linked into one, or a checkpoint that precedes the news of the grant. None of those was run.
