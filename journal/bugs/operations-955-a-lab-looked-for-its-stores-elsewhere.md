# operations-955: `lab restore` announced a loss of unknown age beside sound object stores

**Status:** Fixed. It was a regression of [operations-423](operations-423-a-restore-hid-a-stored-loss.md)'s fix, and was never released.

**Found by:** A model that tested that fix on real processes.

**How it showed.** After `lab up --keep-local 2MB`, `backup take` and `lab restore`, members got `"loss": "unknown"`, and no warning said why.

**Cause.** A lab names its stores relative to its cluster file, which the restore moves to `former/N`. The restore looked for them there, and a store that cannot be asked counts as one that may know of a loss.

**Fix.** The moved file names no stores, since the restore asks those of the lab anyway. `lab restore` prints the same warning as `restore` if one fails.

**Test.** `a_lab_that_is_restored_beside_sound_object_stores_announces_only_the_loss_since_its_backup` fails without the fix.
