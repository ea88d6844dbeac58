# security-60: Commands that run at once drop each other's changes to the cluster file

**Status:** Fixed.

**Found by:** A model's review, on real processes.

## How it showed
Twelve `certs issue` commands succeeded, and the file listed as few as one member.

## Cause
Each saved the file as it had loaded it.

## Fix
`certs issue` and `rotate`, `machines`, `pack` and `recover` lock the file's directory and load it again before they change anything. A lab takes the same lock.

## Tests
`commands_that_change_the_cluster_file_at_once_keep_each_others_changes`

## Cost
None.
