# storage-92: A run that was rewritten alone deleted its own file

**Status:** Fixed, before any release had it.

**Found by:** A model's review of the deletion of local history, by asking what a merge of one run is called.

## How it showed
Not at all while a node ran, because it kept the file open. In a lab with object storage and 70 s of time-ordered IDs, all six nodes had lost the index's first run.
A start then discards every later run too, and must copy a peer's index or read the whole history from the stores. After a restart of all nodes, no ID counts as new until that has ended.
No answer was wrong, since a lost run only shortens what the index vouches for.

## Cause
A run is named by the range of the archive that it covers. A run below the watermark is rewritten without its timely IDs, and so is renamed over its only input.
The merge then removed its inputs by name.

## Fix
A name that a run of the chain has is never removed.

## Test
`a_run_that_is_rewritten_alone_is_there_after_a_start`. The earlier test opened the index again only once, after a later merge had given that run a new file.

## Cost
None.
