# storage-572: A restarted site deleted no old segments while it was idle

**Status:** Fixed.

**Found by:** A model that reviewed storage, in report 332.

**How it showed.** Site A still had its uploaded segments after 60 idle seconds, and deleted them once load came.

**Cause.** A segment stays while the stored log continues a checkpoint file below it. A restarted replica kept all its earlier entries until every peer had reached its own checkpoint, which an idle peer never does.

**Fix.** It drops them as far as the oldest peer's checkpoint, as a replica does that has not restarted.

**Test.** `a_restarted_replica_drops_the_stored_entries_that_every_peers_checkpoint_covers` failed without the fix.

**Cost.** A few more small writes to the log after a start.
