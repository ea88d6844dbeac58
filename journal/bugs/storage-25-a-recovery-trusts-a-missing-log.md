# storage-25: A recovery could take a directory whose log was missing for a whole one

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading the fix of [storage-23](storage-23-a-missing-log-passes-for-a-new-one.md), which changed only a node's start. In the store's tests, a recovery's reading of such a directory returned its note `up-to-date`. We did not run a whole recovery.

## Cause
A directory with a note counts as whole unless its log ends before the noted entry. A checkpoint that is as new as the note hides that, and the verdict could then say that nothing is lost.

## Fix
A recovery ignores the note beside a log without any write, and deletes it before it writes the log, as it does for a truncated one.

## Tests
`a_recovery_believes_no_note_beside_a_missing_log` failed with "the directory passes for a whole one".

## Cost
Such a survivor no longer tells the verdict from when to resend.

## Review
A second model read the change, and found nothing. The note is deleted before the first write, so a second run cannot believe it.
