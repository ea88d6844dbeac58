# storage-202: One unreadable sector stopped a node, again after every start

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
A merge met EIO in an index file, and the node exited each time that the merge began. By reading, so did a spare log file, an old entry, and the archive under an index that was being rebuilt.
A lookup that met any error had the whole index rebuilt.

## Cause
An `io::Error` did not say whether a read or a write had failed, so each caller decided for itself.

## Fix
`store/src/error.rs` has one table of the kinds. Every positional read goes through `files::read_at`, which marks its error, and Clippy refuses any other. An index page fails only as damage, which names
its run, so the runs before that are kept. The archive's own reads return no error at all: they note the place for repair. A spare that cannot be read is deleted.
The threads still return `io::Error`, so no type keeps a future caller from passing a failed read on.

## Test
The scenarios in `store/tests/scenarios/unreadable.rs`. The spare has none.

## Cost
A start drops an index file whose header it cannot read, even if the error would have passed.
