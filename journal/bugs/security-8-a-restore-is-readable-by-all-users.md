# security-8: `restore` left every payment and the placement key readable by all users

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
With the usual umask, any user of the admin host could read 18 archive segments, and 36 files that hold the placement key.

## Cause
The restored data directories were made with the umask. The nodes' new keys and certificates were also never synced.

## Fix
Each data directory gets mode 0700 before anything but its identity is written. The restore syncs the cluster's files and directories before it reports success.

## Tests
`a_restore_needs_only_a_backup_and_the_offline_files_and_does_not_copy_the_authoritys_key` checks the modes, and failed with 0755. `test_a_power_loss_just_after_a_restore_costs_none_of_its_files` lost 481 files without the sync. The
reproduction, which now needs `--rehearsal`, finds no readable file.

## Cost
One fsync for each file of the new cluster. It was not measured.

## Review
A second model ran a restore and `pack` with umask 022. Other users could read only `cluster.json` and certificates.
