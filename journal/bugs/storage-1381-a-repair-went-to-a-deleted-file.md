# storage-1381: A repair went to a file that had been deleted

**Status:** Fixed. No release had it.

**Found by:** A model's reading of the packed archive.

## How it showed
If the newest segment's file was deleted under a running node, a repair succeeded and changed nothing. The records stayed unreadable on that node. It was shown in a test of the store, and not on a cluster.

## Cause
The writer now keeps its segment's files open, and readers open them by name. The repair found the right bytes in the deleted file.

## Fix
Each step of a repair or a backfill opens the files anew.

## Test
`a_repair_makes_a_file_again_that_was_deleted_while_it_was_being_appended_to`.
