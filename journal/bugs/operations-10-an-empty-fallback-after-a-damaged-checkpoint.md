# operations-10: A replica that repaired a damaged checkpoint while its site was behind got an empty fallback

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading, where the fixes of operations-1 and storage-4 meet, and then in a test of the store. A replica with a damaged checkpoint fetched a peer's,
and so had its whole log again. Its next checkpoint replaced that state, and its fallback had no entries. They may have been the site's only copy of
the last transfers that both sites saved.

## Cause
The fetch that closed the gap counted as the outage's first replacement of the checkpoint. The fallback was made then, without the entries after the
gap, and a fallback is never replaced within an outage.

## Fix
No fallback is made while there is a gap before the log. The next replacement makes it, of the fetched checkpoint and the entries after that.

## Tests
`a_log_that_follows_a_damaged_checkpoint_gets_its_fallback_once_the_gap_is_closed` fails without the fix, with "it lacks the entries".

## Cost
None. If it is a log entry that is damaged, the fallback still ends before that entry.

## Review
A second model read that the fix lets an intact checkpoint be deleted, if a gap follows it and the replica fetches one beyond the end of its log.
A damaged entry does not cause that: `a_checkpoint_that_a_damaged_entry_follows_is_kept_when_a_far_newer_one_is_fetched` passed as the code was.
The loss of a checkpoint's second file does: `a_checkpoint_that_a_gap_follows_is_kept_when_a_far_newer_one_is_fetched` failed with "the intact checkpoint is gone".
That is fixed too. Such a checkpoint now becomes the fallback, without entries. The simulator's disk still makes no fallback across any gap.
