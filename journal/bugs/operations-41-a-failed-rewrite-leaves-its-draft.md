# operations-41: A fallback's log that could not be rewritten left its draft on the disk

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading the fix of [operations-22](operations-22-a-stored-note-misses-a-clocks-correction.md), and in a test of the store. A step of the clock copies each fallback's log to a draft. If that copy filled the disk,
the draft stayed until the fallback was deleted. A node stops on a full disk, and a recovery needs some space too.

## Cause
Nothing deleted the draft after a failed write, or after the copy had met damage.

## Fix
The draft is deleted whenever it cannot be completed.

## Tests
`a_fallback_whose_note_cannot_be_moved_leaves_no_draft` failed with "the draft keeps the disk full". It also checks that the fallback is still whole.

## Cost
None. The rewrite still needs as much free space as the fallback's log, for a moment. A crash in that moment leaves the draft, which the next rewrite replaces.

## Review
The model who found it wrote the fix. Nobody else has read it yet.
