# clients-595: A lost decline was paid once an editor had saved the notes

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

## How it showed
The user deleted a line from `unpaid-transfers.txt`, as the command advises, and saved it as UTF-16 or with a byte-order mark. `batch` then paid the other lost decline too.

## Cause
A line that did not parse counted as torn by a crash.

## Fix
The notes are ASCII, so the reader drops zeros and all bytes beyond that. Decoding by the mark would not do, because the commands go on appending ASCII.

## Tests
`a_lost_decline_is_not_paid_after_an_editor_has_saved_the_notes` failed without the fix.

## Cost
None.
