# operations-749: A power loss after the first `pack` took its bundles

**Status:** Fixed.

**Found by:** A model acting as a tester, on the faulty disk.

**How it showed.** `bundles/` was gone. `pack` deletes each node's key and data once its bundle is written, so a file system that had kept those deletions would have had no copy.

**Cause.** Each bundle was synced with its directory, but not the directory above, in which `bundles/` was new.

**Fix.** `pack` syncs that one first.

**Test.** `test_a_power_loss_just_after_the_first_pack_costs_no_bundle`, which failed without the fix.

**Cost.** One fsync.
