# storage-3: One passing error during a start was taken for damage, and the node emptied itself

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
One read of the log gave EIO, or the system refused a thread. Every node set its intact log and checkpoints aside.

## Cause
raft-engine takes a failed read for a torn write, panics if it gets no thread, and passes over a file whose `stat` fails. The store took the
first two for damage, and did not notice the third.

## Fix
All three stop the node. A first attempt noticed the skipped file only after the engine had opened, and by then the engine had begun that file anew
and cut it to its header. Now the engine may create, rename or delete nothing until it has opened every listed file. `meridian recover` reads
the log under the same rule, and neither it nor a start takes a failed `stat` of a directory or a checkpoint for an absence.

## Tests
- `test_no_passing_error_during_a_start_is_taken_for_damage` (`testing/faultdisk`) fails each read and `stat` of the log in turn, and each of the
  first twelve threads. It fails without the fix, and with the first attempt. The refused thread is known by its panic's text, so this test also
  guards an upgrade of raft-engine.
- `a_log_that_cannot_be_examined_is_not_read_as_an_empty_one` fails without the fix.

Both reproductions on six nodes now pass.

## Cost
A read error that lasts keeps the node down until an operator replaces the disk. Before, the node emptied itself and carried on.

## Review
A second model read how a start and a recovery classify each error, and found no passing error that counts as damage. Nothing new was run.
